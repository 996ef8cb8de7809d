# A draining holder replaces each standby if a router needs almost 2 s

**Found by.** A model that wrote none of the code.

**How it showed.** The case of [slow_router_blocks_handover](slow_router_blocks_handover.md) with a delay of 1.8 s, which MAINT-6
allows. The holder exited after 10 s without a handover, and 1.9 s of downstream packets were lost. 15c68c6 loses none.

**Cause.** `planned_path_trial_duration` was 2 s, but a stable path needs the router's delay and then 300 ms of returned probes.

**Fix.** The trial lasts for the router's 2 s, those 300 ms, and 200 ms for the probes and the grant.

**Cost.** A drain replaces a standby without a path 0.5 s later.

**Tests.** `slowest_router_blocks_handover`, and `ShardLeaseTest.DrainingHolderWaitsForASlowRouteOfItsStandby` with a longer delay.
