# A server that dropped large packets starved the sites that entered there

**Found by** a model that wrote none of the code. Upstream packets waited for 3 to 5 s.

**Cause.** The agent found a datagram size that passed, but the ingress server combined several datagrams into one that did not. The agent took
those losses for a policer, and slowed the channel until its datagrams travelled alone.

**First attempt.** Not counting oversized losses as congestion, and forgetting a policer in each term, changed nothing: the longest queue of 30
simulated runs was 1,044 kB instead of 972 kB.

**Fix.** `TunnelSizeMonitor` compares the largest payload sent with the largest received, and stops the combining after two differences. The longest
queue is then 90 kB. On real processes the longest delay fell from 3.3 to 1.1 s, which is the move away from the faulty owner.

**Cost.** Up to 40 small queries and answers per second on each tunnel with large datagrams; the CPU time was not measured. A limited tunnel sends ten
probes of full size per second, and random loss can limit one for 100 ms. An older server takes a query for padding, so tunnels to it are never limited.

**Tests.** `TunnelSizeMonitorTest`, `ProgressTest.IngressServerThatDropsLargePacketsLimitsNoChannel`, `tests/faults/bonding/large_packet_drop_starves_site.py`.
