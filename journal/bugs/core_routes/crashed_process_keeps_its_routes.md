# BIRD kept announcing the routes of a crashed gateway

**Found by.** A developer, who killed gateways in a loop.

**Symptom.** After about one crash in 40, the host's BIRD kept the gateway's IPv4 routes. It scans the kernel's table only every 60 s,
and the routers send packets to that host meanwhile, where nothing counts them. A server announces its address in the same way.

**Cause.** Linux reports that a device is down, and only then removes its IPv4 routes, without a report. BIRD answers the report
with a scan, which can run between the two steps.

**Fix.** Each announced IPv4 route has the on-link next hop 192.0.0.8, the dummy address of RFC 7600. BIRD rejects a next hop on a
device that is down. The hosts' existing `bird.conf` files need no change.

**Cost.** None.

**Tests.** `tests/faults/core_routes/crashed_gateway_keeps_its_routes.py`, which forces that order with a real-time priority and failed in its
first round, and `RouteAnnouncerTest.Ipv4RoutesHaveANextHop`.
