# A router that loops packets returns the probes

**Symptom.** BIRD on a router restarts, and the Internet stops using that router 0.2 s later. Downstream packets were lost until 0.23 s, and the listed outages ended
at 0.12 and 0.16 s: 45 packets of two sites were in no counter (real processes).

**Cause.** The generated discard routes are BIRD's, so they end with it. The router then sends the pools' packets to its provider, whose hash
returns some flows to it and gives the others to the second router. A silent series of probes tries other flows until one returns. That is the
case of a dead member of a link aggregate, but the link probes are not affected, and the fault is shorter than the sweep's detection.

**Not built.** A low hop limit for the probes would fail where the routers reach each other through further hops. An outage that stays open while the router
has no BGP session would miss the case in which the probes' first flow takes the detour.

**Fix.** `init` writes a unit that puts the discard routes into the router's kernel, above the metrics of BIRD and FRR. BIRD's `persist` would need a second
protocol on the main table, which BIRD refuses. A rule of nftables on the next hop would also drop what a manual, longer prefix routes elsewhere. The daemons keep their own
discard routes, for routers that were set up by the guide of 0.3.0.

**Test.** `looping_router_loses_unlisted_packets.py`.
