# A router without a carrier dropped acknowledged packets until BIRD's next scan

**Found by.** A tester, a model that wrote none of the code.

**Symptom.** Each router's uplink lost its carrier once, and 15 to 18 upstream packets were acknowledged, billed and lost.

**Cause.** The kernel ignores the dead route at once, but had no other. BIRD installed the other router's default route only after its
next scan, up to 1 s later. The gateways' probes never use the uplink, so they returned.

**Fix.** The routers' files keep the other router's default route in the kernel at all times, with a higher metric than the router's
own. BIRD exports only a table's best route, so the kernel has a table of its own, in which the learned route ranks last. What BGP
announces is unchanged. Twelve losses of a carrier then lost none of 19,392 IPv4 and IPv6 packets.

**Cost.** New files for the routers. BIRD keeps each route twice, and its kernel routes have the metric 2,000,000,000, so a manual
route for the same prefix now wins. If both uplinks fail within one scan, packets loop between the routers for up to 1 s.

**Not fixed.** Packets on the wire, those that a router sends before its driver reports the carrier, and all of them while no router has
an uplink. They have reached the core, and the gateway cannot see their loss (`qdisc_drops_counted_as_delivered.md`).

**Tests.** `tests/faults/counters/router_carrier_loss_acknowledges_lost_packets.py`, `InitTest.RoutersInstallEachOthersDefaultRouteInAdvance`.
