# A host without the private network kept its route

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** A host with a separate link to the router lost only the private network. Its channels kept entering there.
A bundle whose owner and holder were on that host stalled for 3.4 s, and lost every upstream packet of that time as `unconfirmed`.

**Cause:** A server lowered its route only if it lacked the ledger and reached no shard. The gateway on its own host had lost its
leases, but kept its trunks for 4 s, so its shards counted as reachable. The site kept numbering packets for the old owner. A successor
without that owner's position cannot tell which of them the core has, and skips them all.

**Fix:** A gateway names its shards without a lease before each answer to a heartbeat. A server lowers its route if it reaches no
shard with a lease, and lacks either the ledger or most of the servers that it monitors. Silent servers show after 250 ms, and the
ledger's loss only after about 1.3 s. That rule missed hosts that are cut off together, and
[has changed](isolated_host_pair_loses_upstream.md). The fault test now shows a stall
of 0.11 s and 10 missing packets. Its control, in which the host loses every link, has 11.

**Options that lost:** *Ending the terms with the lease.* A short pause of all servers would then end every term. *Silent servers
alone.* The last server that can serve would lower its route to that of the servers that cannot.

**Cost:** The Progress signal has a new use for its shard and token. An old server ignores both, and an old gateway never sets them, so
a host has the fix once both of its processes are upgraded. Sites that dial a host's own address gain nothing.

**Tests:** `isolated_host_loses_upstream`, `ProgressTest.ServerThatIsIsolatedWithAHolderLowersItsRouteWhenTheLeaseEnds` and
`SharedTrunkTest.OwnerLearnsOfAnExpiredLeaseWithinOneHeartbeat`.
