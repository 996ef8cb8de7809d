# A new address after a restore stopped the usage of the whole group

**Found by** a model that wrote none of the code.

**Symptom.** A restore reported that a subscriber had lost its address. After `subscriber set --address` with an address of
another shard, `subscriber usage` and the snapshots failed with "has the counters of 3 of 2 subscribers".

**Cause.** The restore clears the address, and keeps the shard and its account. `RecordEditor` assigned a shard to every record
without an address, so two shards had the bundle.

**Fix.** Only a record without a shard gets one. The check for a portable address uses the same condition. Automatic allocation
had the same mistake: it now takes only addresses that the shard may serve, and prefers the shard's own blocks.

**Cost.** Such a subscriber cannot move into a pool with another `--gateway`, like any other.

**Limit.** A bundle that an earlier version has put into two shards is not repaired.

**Tests.** `Provisioning.SubscriberKeepsItsShardAfterARestoreHasClearedItsAddress`,
`tests/faults/restore/new_address_after_restore_breaks_usage.py`.
