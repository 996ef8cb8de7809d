# A handover waits for a router whose BIRD has crashed

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** BIRD was killed on one router, which then carried no downstream traffic. A later drain delayed all downstream
packets of the shard by up to 1.56 s, and listed an outage of 3 s. The delay was 0.06 s before the fix of
`late_router_drops_packets_in_drain`.

**Cause:** Read, not traced. `HolderLink::detect_route_change` waits up to `max_router_lag` for every router whose link probes
return. The stale kernel routes return those, and never change.

**Fix:** The plain-IP port reads the next hops of BIRD's IPv4 default route every 100 ms. If they include another of its routers, a
handover does not wait for one that is missing. Not waiting while the previous holder forwards nothing would lose a sparse flow's packets.

**Cost:** A working router without a session to the successor has only 120 ms to follow, as in 15c68c6.

**Not covered:** A host without such a default route, or with IPv6 router addresses, still waits. The listing of outages is unchanged,
because no probe shows whether the stale router carries traffic.

**Later:** [backup_router_drops_packets_in_drain](backup_router_drops_packets_in_drain.md) added the TCP connections to this rule.

**Tests:** `ShardGroupTest.HandoverDoesNotWaitForARouterWithoutABgpSession` and `stale_router_delays_drain`.
