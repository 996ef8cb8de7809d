# A restore revives a removed server after a restart of the ledger

**Found by** a model that wrote none of the code.

**Symptom.** A server was stopped before a backup and removed after it. A minute later the ledger restarted with its data. A later
restore listed the server again, although every running process had seen its removal.

**Cause.** `SettingsCopy` resets its revision at each snapshot, to the highest one of the remaining keys. The removed record was
the newest, so [the restore](restore_drops_host_unknown_to_stale_gateway.md) takes every copy as older than that record.

**Fix.** Each update of a watch states the revision that it has reached, and the copy exports that.

**Cost.** None.

**Tests.** `RestoreTest.KeepsARemovalAfterAWatchHasReadANewSnapshot`, `EtcdStore.ReportsTheRevisionOfASnapshotAndOfAChange`,
`tests/faults/restore/restore_revives_host_after_ledger_restart.py`.
