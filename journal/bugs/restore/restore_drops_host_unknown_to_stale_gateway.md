# A restore deleted a server that nobody had removed

**Found by** a model that wrote none of the code.

**Symptom.** A gateway lost the ledger, a server was added, and a backup was taken. After a restore with only that gateway,
`show servers` lacked the server, and `status` did not report its failure.

**Cause.** [An earlier fix](restore_revives_removed_host.md) took the absence of a record from every copy as its removal, even if
the copies were older than the record.

**Fix.** A process exports the highest revision of the group's keys that it has read, and a backup has the revision of each
server's and gateway's record. The restore erases a record only if a copy has reached that revision, and warns of it. It erases
none if a copy of a bundle is 1,000 epochs behind, because that process may have the revisions of an earlier cluster.

**Cost.** One new field in the export, and one in the backup. Earlier versions ignore them.

**Limit.** Without proof, a removed host returns and must be removed again. That happens if all running processes are of earlier
versions. It can happen with a backup of an earlier version.

**Tests.** `RestoreTest.ErasesAServerOnlyIfACopyHasReachedItsRevision`,
`tests/faults/restore/restore_drops_host_unknown_to_stale_gateway.py`.
