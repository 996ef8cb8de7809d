# A firewall that passed the start of each UDP flow prevented the move to TCP

**Found by** a model that wrote none of the code. With 8 datagrams per flow, a line of 10 Mbit/s gave 0.09 Mbit/s and stayed on UDP.

**Cause.** Each stall takes a new port, whose first datagrams pass, and any answer ended the test of UDP. The pings have a port each, so they passed too.

**Fix.** After four lost ports, `FlowLimitDetector` sends 64 pings from one port. If the first two get pongs and the last quarter none, answers over UDP no longer count,
until such a test passes. The line then gives 8 Mbit/s. Counting stalls alone would have moved lossy lines, and all sites of an overloaded owner, to TCP.

**Cost.** A channel that keeps losing ports sends up to 8 KB of pings and pongs every 160 s. The return to UDP takes as long.

**Open.** A path that passes only small UDP datagrams, or a few each second, answers the whole test and stays on UDP.

**Tests.** `FlowLimitDetectorTest`, `tests/faults/bonding/classifying_firewall_prevents_tcp_fallback.py`.
