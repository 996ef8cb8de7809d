# One Access-Reject suspended a valid subscriber

Found by a model that wrote none of the code.

**Symptom.** FreeRADIUS rejects when an SQL query fails. The first pass over 2,000 accounts in SQLite suspended up to 184, and a database lock
of 6 s cut off every site. With `Simultaneous-Use := 1`, the periodic request suspended the only session. With the guide's
set-up, some rejections had no Message-Authenticator and were discarded.

**Cause.** A rejection carries no cause, and the first one counted.

**Fix.** A suspension takes four consecutive rejections, 3 s apart, or one after a Disconnect. A rejection with FreeRADIUS's message for
the session limit is ignored while the site is connected. The guide says how to sign every rejection. A suspension thus comes 9 s later and takes
three more requests.

No client can tell a longer database outage from accounts that were all closed: the packets are the same. A limit on the number of
suspensions would break the promise that a rejection suspends within seconds. The server must stay silent instead.

**Tests.** `AuthorizationTest.SuspendsARejectedSubscriberAndAsksAgainAfterAMinute`, `AuthorizationTest.ASessionDoesNotCountAgainstItsOwnLimit`.
