# The outage of a link that failed during a takeover started late

**Found by.** The simulator (seeds 130030279 and 130043863).

**Symptom.** Downstream packets were in no counter and in no listed outage.

**Cause.** A holder listed its links' gaps only from the time at which it began to serve. The core turns to the standby about 300 ms sooner.

**Fix.** The gaps count from the route change. It has no cost.

**Test.** `OutageStartTest.PrecedesALinkFailureDuringTheTakeover`.
