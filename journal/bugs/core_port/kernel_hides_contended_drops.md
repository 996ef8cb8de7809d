# A newer kernel reports success for some packets that a shaper drops

Found by `stacked_device_hides_qdisc_drops`, which counted 1 to 5 packets too many as delivered in 3 of about 40 runs (real processes, a busy machine, Linux 7.3).

**Cause.** The switch, the receiver and the qdisc's own count agreed on 3,864 packets, and the gateway had 3,868 successful writes. When two CPUs reach a qdisc with a lock together, this kernel
lets one enqueue both packets, and tells both senders of success. With a full `tbf`, one sender had 2 successes in 301,565 writes, which is the room in it. Two senders had 152 in 608,476.
`pfifo_fast` as the root has no lock. The gateway inferred from a write's result what the qdisc records itself.

**Wrong guess.** The first report differed by exactly one packet, so I suspected the set-up's ping.

**Fix.** Behind a qdisc with a lock, a probe confirms its batch only after `QdiscMonitor` has read the root qdiscs' drop counts. Unless the new drops equal the writes that
the kernel has refused meanwhile, the pending batches are `unconfirmed`. The read can wait for the RTNL lock, so it has its own thread, and a long wait only pauses the writes.

**Cost.** None with `pfifo_fast`. Otherwise confirmations take up to 3 ms longer. A drop of the host's own traffic, or a refusal during the read, makes a few delivered packets `unconfirmed`.

| Option that lost | Why |
|---|---|
| Any new drop makes the batch `unconfirmed` | Nothing would be billed while a shaper overflows. |
| A transmit timestamp, or a packet socket behind the qdisc | One message or clone per packet, and the acknowledgement would wait for the whole queue. |
| `net.core.qdisc_max_burst = 0` | The kernel would report the drops, by dropping every contended packet of the whole host. |
| Refuse every qdisc but `pfifo_fast` | It takes `fq` and all shapers away, also on kernels that report their drops. |

**Tests.** `IpLinkTest.FindsTheUnreportedDropsOfAContendedQdisc`, `IpLinkTest.CountsADropAsSilentOnlyIfNoWriteHasReportedIt`, `ConfirmationTest.ProbeConfirmsOnlyAfterTheDropCheck`.

**Another report.** `reboot_stalls_traffic` once printed one lost packet more than it missed. In 2 of 12 runs the agent had dropped one packet before the test's traffic began, and the script prints the total. Its message says so now.
