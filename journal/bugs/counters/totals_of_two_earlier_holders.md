# The totals of two earlier holders hid or repeated each other

**Found by.** The simulator (seeds 1005805, 501073, 502575).

**Symptom.** After two takeovers with no checkpoint between them, the first holder's packets were counted twice, or not at all.

**Cause.** The third holder must add what the second has read to the first one's total. It took that from the second holder's
replica or checkpoint. Without one the two totals merged by the maximum. With an old one, the first total was added although the
second total already included it.

**Fix.** A holder also leaves with the witnesses how much of its total it has inherited. The third holder computes one lower bound
from the three numbers, so their order and their repetition do not matter. The number travels as a total of a bundle identifier with
its highest bit set, which earlier releases keep and ignore.

**Cost.** One more entry per bundle whenever that number rises, and 8 bytes per bundle.

**What remained**, and the read count that has replaced that number, are in [totals_lost_at_next_holder.md](totals_lost_at_next_holder.md).

**Tests.** `GatewayCountersTest.SecondHoldersPacketsDoNotHideThoseOfTheFirst`,
`GatewayCountersTest.SecondHoldersTotalsDoNotRepeatThoseOfTheFirst`.
