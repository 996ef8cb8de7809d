# A handover loses packets while a slow router applies the successor's earlier withdrawal

**Found by.** A model that wrote none of the code. It is still open.

**How it showed.** With BGP updates delayed by 1.2 s, the standby was drained and undrained, and the holder got SIGTERM.
0.3 to 0.5 s of downstream packets were lost.

**Cause.** Read, not traced. The standby's probes still return over the route that it has withdrawn, so the handover starts. When the
withdrawal applies, the successor's path is down, and `HolderLink::poll()` ends the forwarding. The router still sends the
packets to the previous holder.

**Fix.** None was tried. A standby could report no stable path for 1.5 s after it has withdrawn its probe address.

**Test.** `tests/faults/slow_router_ends_forwarding_early.py`, expected to fail.
