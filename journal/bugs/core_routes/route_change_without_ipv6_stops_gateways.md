# A route change ended a gateway without IPv6

**Found by.** A model that wrote none of the code.

**Symptom.** With IPv6 disabled on the hosts, one drain ended all gateways, and again after each restart. IPv4 stopped too.

**Cause.** `RouteAnnouncer` tolerated a refused IPv6 route only while it restored routes, not when it added a new one.

**Fix.** It tolerates every refused IPv6 route, in servers too, and [reports the fault](disabled_ipv6_stalls_held_shards.md) to a gateway.

**Cost.** A server without IPv6 continues with IPv4, and only logs a warning.

**Tests.** `RouteAnnouncerTest.ChangesRoutesAndReportsTheFaultWhileIpv6IsDisabled`;
`tests/faults/core_routes/route_change_without_ipv6_stops_gateways.py`.
