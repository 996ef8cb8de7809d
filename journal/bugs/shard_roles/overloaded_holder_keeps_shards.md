# An overloaded holder never returned shards to a restarted gateway

**Symptom.** A rolling restart under 40,000 sites, with five gateways whose threads were 80% busy, stalled sites for up to 6 s and delivered 97%. Real processes, one run.

**Cause, from reading.** Overload prevented every planned move but a drain. A holder that the taken shards had overloaded kept them, and each further restart left fewer gateways with all shards.

**Fix.** Only the standby's overload prevents a return. A shard returns only to a gateway of a higher rank, so it cannot oscillate.

**That did not cure the symptom.** Of two runs with the fix, one stalled a site for 3.1 s and one was clean. Two more without it stalled for 1.3 and 2.7 s. The lab restarts the next gateway
as soon as the previous one is ready, which is before its shards return, so one thread held 12 to 17 of the 32 shards. Readiness that waits for the return was not tried: it would add
about 4 s for each gateway to every rolling restart.

**Second fix.** A draining thread that is at least a third busy keeps its shards while another shard is not at its preferred gateway, for at most 5 s. So the others carry one gateway's shards
at a time, however fast the operator restarts them. Readiness that waits for the return would have helped only an operator who reads it. An idle thread does not wait, because its shards overload nobody.

**Cost.** Up to 5 s for each busy gateway of a rolling restart, and for each busy drain while another gateway is down. `rolling_restart.toml` therefore runs for 180 s instead of 160.

**Tests.** `RollingRestartTest.BusyGatewayKeepsItsShardsUntilThePreviousOneHasItsOwn`. The scenario was not run at its full size with this fix.
