# A drain handed shards to a standby that had just lost the ledger

**Found by.** A developer, in a run of `gateway_drain_drops_packets_of_owner_without_ledger` whose owner was on the standby's host.

**Symptom.** The shard stalled for 2.2 s and lost 222 downstream packets, in three of four runs with the filter on that host.

**Cause.** A handover starts after the standby has read a test commit. Its watch still delivered that commit while its own packets were dropped.

**Fix.** The standby reports a revision only after the ledger has answered a later read.

**Cost.** One read by the standby for each change of a shard's record.

**Test.** `ShardLeaseTest.NoHandoverStartsToAStandbyWhoseLedgerRequestsAreLost`.
