# A packet on a stalled trunk was in no counter and in no listed outage

**Found by** seed 800000224. A smaller MTU stalled a trunk, and its holder crashed 120 ms after it had sent a packet there. The replica did not have that
packet yet, and the listed outage began after it.

**Cause.** The holder guessed from 125 ms without a heartbeat that a trunk had stalled.

**Fix.** The owner's credits say what it has received. The time that the holder gives its standby is at most that of the oldest uncredited bytes. An owner
now credits at least once per heartbeat, so an idle trunk moves the start of an outage by at most 75 ms.

**Test.** `tests/simulator/plans/crash_with_stalled_trunk.json`.
