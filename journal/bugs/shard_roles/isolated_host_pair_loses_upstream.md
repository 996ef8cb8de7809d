# Two hosts that were cut off together kept their routes

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** Two of five hosts lost the private network, but still reached each other and the router. A bundle whose owner, holder
and channels were on them stalled for 3.4 to 4.5 s, and lost every upstream packet of that time as `unconfirmed`.

**Cause:** [The rule for an isolated host](isolated_host_keeps_its_route.md) kept the route while any reachable shard had a lease. A shard
whose holder and standby are both in the pair keeps its lease, and nearly every pair has one. The bundle's own shard had lost its lease.

**Fix:** The leases keep a server's route only if they cover at least half of the shards. Below that, it lowers the route if most
monitored servers are silent. It also does so if it lacks the ledger and reaches either no shard or one without a lease. The fault test now
shows a stall of 0.18 s and 12 missing packets.

**Options that lost:** *Any shard without a lease.* The larger side has such shards too, until it replaces their standbys. *Under half of
the shards and no ledger.* Failed gateways during a ledger outage would lower every route to that of the servers that cannot serve.

**Cost:** A route serves all bundles or none. The shards that keep their lease in the smaller side cannot be taken over, and their bundles
used to continue if their owner and a channel were there too. Those channels now enter at the larger side, so these bundles wait for the
end of the partition, like the other bundles of those shards. No format changes.

**Not covered:** A side that keeps the leases of half of the shards keeps its routes. Sites that dial a host's own address gain nothing.

**Tests:** `isolated_host_pair_loses_upstream` and `ProgressTest.ServersThatAreIsolatedWithAMinorityOfTheLeasesLowerTheirRoutes`.
