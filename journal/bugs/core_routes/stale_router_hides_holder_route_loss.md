# A failed router's stale routes hide a holder's loss of its routes

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** BIRD was killed on one router, whose kernel kept its routes. BIRD then stopped on a holder's host. The holder
kept its shard, no downstream packet arrived for the recorded 10 s, and `status` was healthy.

**Cause:** Read, not traced. `PathMonitor::handle_packet` counts a probe that returns from any router. The failed router still
returns the holder's probes, so `is_path_down` stays false. The working router sends the shard's packets to the standby, which
drops them.

**Fix:** A probe through a router that is missing from BIRD's default route no longer counts for the gateway's health. The port keeps
that knowledge when the whole default route vanishes. Such a probe still confirms upstream packets, so traffic continues if only that
router is left.

**Option that lost:** A handover when the standby keeps receiving packets needs a new field in the grant. The shard would also return
after each hold-down, and lose packets again.

**Cost:** If the only remaining router has never announced a default route, every gateway reports its path as down, and a handover
can lose packets. `docs/routing.md` already requires that route. The handover in this test drops the 0.3 s of downstream
packets that the standby has queued.

**Not covered:** A gateway that has not seen the default route without the stale router: it has started after its host's BIRD stopped,
its host has a static default route, or its routers have IPv6 addresses.

**Tests:** `StaleRouterTest.*` and `stale_router_hides_holder_route_loss`.
