# A second restore revives a removed server

**Found by** a model that wrote none of the code.

**Symptom.** A server that was removed after a backup stayed removed in the first restore, and returned in the second.

**Cause.** [The restore](restore_drops_host_unknown_to_stale_gateway.md) compares the low revisions of the restored cluster with
those of the backup's cluster.

**Suggested fix.** Treat a copy from a later cluster as newer than every record of the backup.

**Test.** `tests/faults/second_restore_revives_removed_host.py`, which is expected to fail.
