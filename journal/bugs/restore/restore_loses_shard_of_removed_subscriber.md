# A lost pool stopped the usage of the whole group

**Found by** a model that wrote none of the code.

**Symptom.** A restore without a gateway's memory lost a newer pool, whose only subscriber had been removed. It reported
completeness, and `subscriber usage` then failed with "no gateway serves shard 26".

**Cause.** The restore's checks of pools and counters skipped records without an address. `query_usage()` needed a gateway for
every record's shard.

**Fix.** The usage of a shard that has neither a pool nor a record comes from the ledger's accounts, which no gateway can
change. Both checks cover every record's shard, and a missing pool makes the restore incomplete.

**Cost.** Three ledger reads for each such shard in a usage query.

**Limit.** Servers do not read the pools, so the operator must still add the pool again.

**Tests.** `UsageSnapshotTest.ReadsTheStoredAccountsOnlyOfAShardWithoutAPoolOrAHolder`,
`RestoreTest.ReportsTheLostPoolAndCountersOfARemovedSubscriber`, `tests/faults/restore/restore_loses_shard_of_removed_subscriber.py`.
