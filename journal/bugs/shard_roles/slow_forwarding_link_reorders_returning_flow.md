# A flow that returned to a forwarder over a slow link was reordered

**Found by** seed 781001124. Its reduced plan, a drain and up to 340 ms of delay at the successor, reordered packets in 13 of 100 runs.

**Cause.** The route went to the successor and back. The slow link made the forwarded packets' arrival times uncertain by more than that interval. The sequencer recorded the earliest
possible time of those that passed, so a waiting direct packet did not count as overtaken, and followed a later one.

**Fix.** While other packets of the flow wait, such a packet counts with its latest possible time. The waiting ones in doubt are dropped and counted. All 100 runs pass.
Applying that only to packets which pass without waiting changed nothing: these pass when the flow's source switches.

**Test.** `plans/route_returns_over_slow_link.json`.
