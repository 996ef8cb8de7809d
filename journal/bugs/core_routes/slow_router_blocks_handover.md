# A draining holder replaces each standby before a slow router has its route

**Found by.** A model that wrote none of the code.

**How it showed.** With BGP updates delayed by 1.2 s, a holder got SIGTERM just after its standby had changed. It exited after
10 s without a handover, and 1.3 s of downstream packets were lost. Before standbys had a trial period, nothing was lost.

**Cause.** `standby_trial_duration` is 1 s. A new standby needs the router's delay and 300 ms of returned probes for a stable
path, so two candidates replace each other for as long as the drain lasts.

**Fix.** A draining holder with a working path gives the standby 2 s for its path.

**Cost.** A drain can need 1 s longer to replace a standby without a path.

**Tests.** `ShardLeaseTest.DrainingHolderWaitsForASlowRouteOfItsStandby`; `tests/faults/core_routes/slow_router_loses_packets_in_shutdown.py slow_router_blocks_handover`.
