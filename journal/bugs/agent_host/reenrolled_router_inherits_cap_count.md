# A router gave its next subscriber the count of a data cap

**Found by** a model that wrote none of the code. A returned router was enrolled again, and the new subscriber's cap was used up at once, also in the ledger.

**Cause.** The counts' file named no subscriber, on the assumption that the modems stay.

**Fix.** Each count has the subscriber's id, in its own table so that release 0.4.0 still reads the file. A count without an id is accepted.

**A regression of that fix.** Another such model added a subscriber again after a restore had lost it. It had a new id, so the router discarded its count, and a used-up cap
opened. Each count now also has the public key, and stays if the id or the key is the same; `enrol` always generates a new key. A lost subscriber that is enrolled with a new token has
neither, so the router cannot tell it from a new subscriber, and its count restarts. The tests are `QuotaFileTest.KeepsTheCountsOfASubscriberWithTheSameIdOrKey` and
`readded_subscriber_gets_cap_again.py`.

**Tests.** `ProfileTrackerTest.OpensTheFilesOfAnEarlierRelease`, `tests/faults/management/reenrolled_router_inherits_cap_count.py`.
