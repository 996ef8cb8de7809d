# A restore of a newer backup erased a stopped server

**Found by** a model that wrote none of the code.

**Symptom.** A server was added between two backups, and then stopped. A restore of the older and then of the newer one reported it as removed.

**Cause.** The first restore's [lineage](second_restore_revives_removed_host.md) had the copies' revision, but its ledger lacked their newer servers.

**Fix.** A restore adds the servers and gateways of the latest copy, if that is newer than the backup. Older copies could revive a removed one.

**Cost.** A stopped server or gateway that is newer than the backup stays listed until it is removed.

**Tests.** `RestoreTest.AddsTheServersOfTheLatestCopyIfItIsNewerThanTheBackup` and `tests/faults/restore/restore_of_newer_backup_erases_server.py`.
