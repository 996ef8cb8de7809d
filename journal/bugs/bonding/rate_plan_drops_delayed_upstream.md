# A site below its rate plan lost upstream packets

**Found by** a model that wrote none of the code. At 90% of a plan of 2 Mbit/s, with 0.5% loss on a round trip of 620 ms, up to 24%
of the upstream was counted as `rate_plan`. Each drain, owner crash and gateway failover lost packets too.

**Cause.** The agent shapes a packet once, when it numbers it. The owner policed it when reassembly released it, with a burst of 250 ms.
A repair or a new term releases everything that waited at once. The agent also forgot its plan at the start of each term.

**Fix.** `UpstreamPolicer` has a burst of the longest such wait: the gap timeout plus 3 s. It passes from epoch to epoch at one owner, so
a site gains nothing by restarting, and it does not charge a packet twice. After a stall move, which a site can cause, it starts with 3 s.
The agent keeps its limit in a new term, and the owner sends a new plan at once.

**Cost.** An agent that does not shape can send 5 s of its plan at once after a pause. All of it is billed. Lossless recovery and 5% over
every 8 s exclude each other, since a backlog of 1 s is already 12.5%.

**Tests.** `RatePlanTest`, `UpstreamPolicerTest`, and in `tests/faults`: `rate_plan_drops_*` and `failover_drops_packets_within_plan`.
