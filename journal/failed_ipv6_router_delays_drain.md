# A handover waits for a failed router that is listed by IPv6 address

**Found by** a model that wrote none of the code.

**Symptom.** One of two routers was powered off. A drain then delayed downstream packets by 1.56 s, and MAINT-1 allows 0.2 s.
With c5158f62 the delay is 0.09 s. A router with a frozen BIRD has the same effect with IPv4 addresses.

**Cause.** `PathMonitor::has_route_converged` skips only a router without a BGP session. `IpLink::refresh_bgp_sessions` knows only
IPv4 peers, and counts any TCP connection as a session.

**Test.** `tests/faults/failed_ipv6_router_delays_drain.py`, which is expected to fail.
