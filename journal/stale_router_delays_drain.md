# A handover waits for a router whose BIRD has crashed

This bug is open.

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** BIRD was killed on one router, which then carried no downstream traffic. A later drain delayed all downstream
packets of the shard by up to 1.56 s, and listed an outage of 3 s. The delay was 0.06 s before the fix of
`late_router_drops_packets_in_drain`.

**Cause:** Read, not traced. `HolderLink::detect_route_change` waits up to `max_router_lag` for every router whose link probes
return. The stale kernel routes return those, and never change.

**Possible fix:** Wait only for routers with a BGP session, or release the queue while the previous holder forwards nothing.

**Test:** `stale_router_delays_drain`, which is expected to fail.
