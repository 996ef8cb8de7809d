# A gateway without shards does not wait for a late router

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** One of two routers got BGP updates 0.7 s late. The shards' return after `undrain` lost about 0.2 s of each
downstream flow through that router.

**Cause:** A thread that gets its first shard moves its link probes to the holder's probe address. The late router did not return
those, so `PathMonitor::has_route_converged` skipped it as failed, and the previous holder stopped forwarding.

**Fix:** Missing probes no longer exempt a router. The forwarding lasts until each router has returned a probe for the shard, or for
1.5 s after the first. The only exception is a router [without a BGP session](backup_router_drops_packets_in_drain.md).

**Cost:** A router that returns no probes delays a handover's downstream packets by 1.5 s if it still has a session, or if the gateway
sees no session with any router.

**Tests:** `RouterSelectionTest.HandoverWaitsForALateRouterThatReturnsNoLinkProbe` and `late_router_drops_packets_after_undrain`.
