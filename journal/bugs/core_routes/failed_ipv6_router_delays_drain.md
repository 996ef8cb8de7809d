# A handover waits for a failed router that is listed by IPv6 address

**Found by** a model that wrote none of the code.

**Symptom.** One of two routers was powered off. A drain then delayed downstream packets by 1.56 s, and MAINT-1 allows 0.2 s.
With c5158f62 the delay is 0.09 s.

**Cause.** `PathMonitor::has_route_converged` skips only a router without a BGP session. `IpLink::refresh_bgp_sessions` compared
the listed address with the IPv4 peers of the sessions.

**Fix.** A router that is listed by its IPv6 address is recognized by its Ethernet address. The delay is 0.11 s.

**Test.** `tests/faults/core_routes/failed_ipv6_router_delays_drain.py`. It is a long script, and the fix has no unit test.
