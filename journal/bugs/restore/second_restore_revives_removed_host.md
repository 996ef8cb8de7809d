# A second restore revives a removed server

**Found by** a model that wrote none of the code.

**Symptom.** A server that was removed after a backup stayed removed in the first restore, and returned in the second.

**Cause.** [The restore](restore_drops_host_unknown_to_stale_gateway.md) compares the low revisions of the restored cluster with
those of the backup's cluster.

**Fix.** A restore stores a `LineageRecord`: the new cluster's generation, and for each earlier cluster the revision that the backup
and the copies had reached. Processes export it, so the next restore compares only revisions of the backup's cluster.

**Rejected.** Treating every copy of a later cluster as newer. After a restore of an older backup, a restore of a newer one would then
erase the servers that were added between the two.

**Cost.** One ledger key and one field in the export. Earlier versions ignore both.

**Limit.** A restore by an earlier `stackbondctl` stores no such record.

**Tests.** `RestoreTest.ErasesAServerInASecondRestoreOnlyIfTheFirstHadReachedItsRevision`,
`tests/faults/restore/second_restore_revives_removed_host.py`.
