# A restore revived a removed server

**Found by** a model that wrote none of the code.

**Symptom.** A server that was removed after the backup was listed as `evicted` after the restore, and `status` reported
`process_down`.

**Cause.** The restore kept every member record of the backup, and every gateway record.

**Fix.** It drops a record that no running process has in its copy. A process that answers at an address that the copies lack
keeps its record, because they are stale. A server that was dropped wrongly registers again when it starts.

**Cost.** None beyond the field of [the silent server](restore_skips_silent_server_stopped_in_backup.md).

**Limit.** Processes of earlier versions export no copy. The removed host still needs `--stopped`.

**Tests.** `RestoreTest.KeepsTheRemovalOfAServerOrAGateway`, `tests/faults/restore/restore_revives_removed_host.py`.
