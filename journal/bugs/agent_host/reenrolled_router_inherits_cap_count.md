# A router gave its next subscriber the count of a data cap

**Found by** a model that wrote none of the code. A returned router was enrolled again, and the new subscriber's cap was used up at once, also in the ledger.

**Cause.** The counts' file named no subscriber, on the assumption that the modems stay.

**Fix.** Each count has the subscriber's id, in its own table so that release 0.4.0 still reads the file. A count without an id is accepted.

**Tests.** `ProfileTrackerTest.OpensTheFilesOfAnEarlierRelease`, `tests/faults/management/reenrolled_router_inherits_cap_count.py`.
