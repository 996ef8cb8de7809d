# A restore ignored a silent server that was stopped in the backup

**Found by** a model that wrote none of the code.

**Symptom.** A backup was taken during a server's maintenance. Later the other servers restarted without the ledger, and this
one did not answer. The restore succeeded without `--stopped`, and newer subscribers lost their names and keys.

**Cause.** A server had to answer only if it was active in the backup or in another server's directory.

**Fix.** Servers and gateways export their copies of the member and gateway records, and every active process in them must
answer. That also finds a newer gateway that holds no shard. If no process has a list of members, every server of the backup
must answer. The records have a new field, because an earlier `stackbondctl` would store further settings unchanged.

**Cost.** A restore without such a list needs `--stopped` for evicted servers too. The management protocol has the new field
`process_records`.

**Tests.** `RestoreTest.RefusesForASilentServerThatMayHaveReturnedSinceTheBackup`,
`tests/faults/restore/restore_skips_silent_server_stopped_in_backup.py`.
