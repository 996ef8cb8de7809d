# A replaced holder's packets were counted twice, or not at all

**Found by.** The simulator.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 130026074 | A gateway that was replaced while it forwarded kept its queue. Its empty report declared those packets a part of its totals, and it reported them as drops later. | It drops the queue before that report. | `InterruptedTakeoverTest.CountsTheQueueOfAForwardingGatewayOnce` |
| 130005474, 130045246 | The second of three holders started no term. Its total was the old replica plus its own packets, and merged by the maximum with the owner's newer copy from the first. | Its final totals mark such a bundle as `unclaimed`, and the next holder adds what its recovered account lacked. | `InterruptedTakeoverTest.CountsThePacketsOfAHolderThatStartedNoTerm` |

**Cost.** One more entry in the final totals for each such bundle, which earlier releases ignore.

**What remains.** About half of 150 seeds of the first test's plan counted too much before these fixes and
[forwarded_packets_counted_twice.md](forwarded_packets_counted_twice.md), and one does now (53). A holder applies a report, its answer is
lost, and it is replaced before its next replica or checkpoint. The repeated report and its totals then both have the packets. No fix
was tried: the totals would have to name the reports that they include. A second holder that crashes sends no final totals, so its
packets can still be hidden.
