# Upstream packets that had waited for a router overflowed the link

**Found by** a tester, a model that wrote none of the code. After a wait of 220 ms on a half-loaded link of 100 Mbit/s, 1,085 to 1,434 packets were lost as `core_port`, and more were `unconfirmed`.

**Cause.** The gateway wrote its backlog at the speed of the CPU into a queue of 1,000 packets.

| Option | Verdict |
|---|---|
| Hold a refused packet, and write it again | Not built. The queue would stay full, and drop the probes and the trunks' segments. |
| Limit the packets without a verdict | Not built. A verdict waits for the check of the qdisc, which can wait for the RTNL lock. |
| Let each batch wait for the return of the previous one's probe | Chosen, for 3 s after a wait of 256 or more records. |

A batch has up to 512 packets. The pacing applies only if a probe has recently returned within 2 ms, because a distant router would limit the rate.

**Result.** Real processes on a busy machine: no packet was lost in three runs, against 1,205 in one run before. Two had no drop in the qdisc. The other had a stall of 0.69 s and 1,467 `unconfirmed` packets, and I kept no log of it.

**Cost.** One comparison per poll.

**Not fixed.** Several threads that share a queue, a shorter queue and a distant router can still overflow it. A refused packet is still lost and counted, and so is the backlog of a site that starts a new session.

**Tests.** `ForwarderTest.BacklogOfAPathFailureWaitsForTheProbeOfEachBatch`, and `held_packets_overflow_core_link`, which now permits no loss.
