# A takeover after a handover counted the forwarded packets twice

**Found by.** The simulator: 130016253, 130025992, 70005065, and all 11 seeds with `overcounted_loss` among the 25,000 from 140000000.

**Symptom.** The successor of a handover crashed or paused within about 200 ms. Up to 141 packets were delivered or dropped, and
`unconfirmed` too.

**Cause.** The third holder added the previous holder's count of forwarded packets to its accounts. The owner's copy, the checkpoint
or the successor's totals already had an unknown part of them.

**Fix.** Both ends of a handover send the witnesses a *forwarded total*: the bundle's total at the handover plus the packets forwarded
since. It merges with every copy of the successor's account by the maximum, and is also right if the handover never arrived. The plain
count is added only where the number of received packets is final: at the successor, and after a takeover from its replica or checkpoint.
The separate counts of held packets and the witnesses' retirement record are gone.

| Twin | Fix |
|---|---|
| A successor aborted after a third gateway's takeover, and reported the packets as its drops. | It only discards them. The previous holder counts them if it resumes. |
| In the successor's totals, each of its own drops would hide a packet that never arrived. | It applies them once it has all packets, or has a lease after the connection's end. |

**Result.** The 14 seeds pass. In 2,000 generated plans with one to three gateway faults just after a handover, `overcounted_loss` fell
from 79 to 0, and `uncounted_loss` from 7 to 3 with [link_failure_in_pause_lists_no_outage.md](link_failure_in_pause_lists_no_outage.md).

**Cost.** One of those three is new. If the connection breaks, the successor counts other packets, and it is replaced before a replica or
a checkpoint has its received counts, those packets hide as many that never arrived. Its packets after its last replica can do the same
(140000327, the only new failure in the 2,000 seeds from 140000000). One more map lookup per forwarded packet.

**Tests.** `HandoverCountersTest.*` and `ForwardedCountTest.*`.
