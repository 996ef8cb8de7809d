# A handover after a failure gave up packets that it had never written

**Found by.** Core seed 1102003983, as one early skip.

**Cause.** A packet whose lease deadline passes before its write is held. A handover settled every held packet as `core_port`, because a term that continues needs consecutive numbers. After a failure the terms end, and the site
could have sent those packets again. I inferred this from the account, which had a settled packet that was neither delivered nor `unconfirmed`; the seed's run had changed before the fix was built.

**Fix.** The held packets of an ended term stay unsettled.

**Test.** `ConfirmationTest.HeldPacketsOfATermThatEndsInAHandoverStayUnsettled`.
