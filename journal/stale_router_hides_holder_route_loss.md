# A failed router's stale routes hide a holder's loss of its routes

This bug is open.

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** BIRD was killed on one router, whose kernel kept its routes. BIRD then stopped on a holder's host. The holder
kept its shard, no downstream packet arrived for the recorded 10 s, and `status` was healthy.

**Cause:** Read, not traced. `PathMonitor::handle_packet` counts a probe that returns from any router. The failed router still
returns the holder's probes, so `is_path_down` stays false. The working router sends the shard's packets to the standby, which
drops them.

**Possible fix:** Hand over when the standby reports that it keeps receiving the shard's packets. Or ignore a router whose default
route the host has lost.

**Test:** `stale_router_hides_holder_route_loss`, which is expected to fail.
