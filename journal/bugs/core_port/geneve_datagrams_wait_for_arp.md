# Geneve datagrams left after those of the successor

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** The holder's link to the router lost its carrier for 0.45 s. When it returned, 14 old packets reached the core after
newer ones from the next holder.

**Cause:** A loss of carrier clears the neighbour table. A UDP datagram then waits for ARP or neighbour discovery, in front of the deadline
filter. There were two faults. The filter judged it by the deadline of the thread's latest write, and a probe has none. And a handover
on a broken path assumed that the unconfirmed packets were gone, although their lease still ran. The plain-IP and TUN ports have no
such queue.

**Fix:** Each datagram carries its own deadline and the thread's write generation, as its `SCM_TXTIME`. The filter checks both and
clears the value. A thread raises its generation when it hands over or closes a shard while its path is unusable. The probe that follows
packets gets their earliest deadline, so it is dropped whenever one of them is, and cannot confirm it.

**Options that lost:** *The deadline alone.* The fault test still failed, because the handover comes before the lease ends. *A short
limit on the wait.* A thread that is preempted during a write would lose packets. *A firewall mark.* It can match the host's rules.

**Cost:** One more control message per batch. Packets that wait beyond their deadline are now lost and count as `unconfirmed`, even if the
holder has renewed its lease. So are the waiting packets of the thread's other shards at such a handover.

**Not covered:** A gateway that exits removes its filter, and one that starts replaces it. Datagrams of the old process that still wait
then passed. [A later fix](geneve_restart_releases_old_packets.md) drops them.

**Tests:** `geneve_link_flap_reorders_upstream`, `GeneveLinkTest.DropsADatagramThatWaitsForTheNeighbourAndExpiresOrIsCancelled`,
`ConfirmationTest.HandoverOnABrokenPathCancelsTheWaitingWrites` and
`ConfirmationTest.PacketThatWaitsInTheKernelBeyondItsDeadlineIsNotConfirmed`.
