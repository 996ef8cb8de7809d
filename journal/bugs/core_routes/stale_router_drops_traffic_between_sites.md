# Gateways keep writing to a router whose BIRD has crashed

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** BIRD was killed on the first router, whose kernel kept its routes. After a gateway's drain, no packet from the other
gateways' sites reached a moved shard, and `status` was healthy.

**Cause:** A thread kept its router while that returned its probes. The stale routes did so, and sent the moved shard's packets to the
drained gateway.

**Fix:** A thread leaves a router that is missing from BIRD's default route, if one in that route returns probes. It pauses its writes
first, as after a router's failure, so that no packet overtakes another.

**Cost:** That change holds upstream packets for about 250 ms. It also happens when a working router's default route becomes a backup.

**Not covered:** A host with a static default route, or with IPv6 addresses in `core_port.routers`, keeps its router.

**Tests:** `RouterSelectionTest.Writes*` and `stale_router_drops_traffic_between_sites`.
