# A route's brief withdrawal let a router drop acknowledged packets

**Found by** a run of `restart_acknowledges_lost_packets` on a busy machine: 106 packets counted as delivered and did not arrive.

**Cause.** A gateway with an outdated replica announces a backup route during its takeover's commit. It withdrew the route while it
loaded the accounts, and announced it again 13 ms later. In the logs' order of events, the source probes can pass the loose reverse
path check on the backup route, and the backlog then meets the withdrawal.

**Fix.** The gateway keeps the backup route during the load. Its route probes still wait for the load, so the listed outage is unchanged.

**Test.** `ShardRoleTest.FormerStandbyKeepsItsRouteWhileItLoadsTheAccounts`.
