# A newer kernel reports success for some packets that a shaper drops

**Not fixed.** Found by `stacked_device_hides_qdisc_drops`, which counted 1 to 5 packets too many as delivered in 3 of about 40 runs (real processes, a busy machine, Linux 7.3).

**Cause.** The switch, the receiver and the qdisc's own count agreed on 3,864 packets, and the gateway had 3,868 successful writes. When two CPUs reach a qdisc with a lock together, this kernel
lets one enqueue both packets, and tells both senders of success. With a full `tbf`, one sender had 2 successes in 301,565 writes, which is the room in it. Two senders had 152 in 608,476.
`pfifo_fast` as the root has no lock. That Debian 12's 6.1 is unaffected follows from its `__dev_xmit_skb()` as I know it, and was not run.

**Wrong guess.** The first report differed by exactly one packet, so I suspected the set-up's ping.

| Option | Why not yet |
|---|---|
| Read the qdisc's drop count before each probe confirms its batch | It is exact, and the best candidate. The read takes the RTNL lock, so it needs another thread and a handshake, and other senders' drops would make batches `unconfirmed`. |
| A transmit timestamp for each packet | One message per packet, and the acknowledgement would wait for the whole queue. |
| Refuse every qdisc but `pfifo_fast` | It takes `fq` and all shapers away, also on kernels that report their drops. |

The fault script therefore fails in a few percent of its runs on this kernel. It was not changed.

**Test.** `IpLinkTest.KernelHidesDropsOfAContendedQdisc`.

**Another report.** `reboot_stalls_traffic` once printed one lost packet more than it missed. In 2 of 12 runs the agent had dropped one packet before the test's traffic began, and the script prints the total. Its message says so now.
