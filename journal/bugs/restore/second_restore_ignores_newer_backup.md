# A second restore ignores the newer backup

**Found by** a model that wrote none of the code.

**Symptom.** With the server and the gateway stopped, an old backup was restored. Two of three members were erased, and the newest
backup was restored. A suspension, a removal and an address change of that backup were missing, and no warning named them.

**Cause.** `read_member_records` (src/restore/member_records.cpp) reads the remaining member. The first restore has raised its epochs, so
`merge_server_record` prefers its records to the newer backup's.

**Fix.** Use the member's lineage: if its cluster was restored from an earlier revision than the backup's, take only the records
that have changed since that restore, or that the backup lacks. A restore writes the lineage after the records, so its revision tells which.

**Cost.** One transaction. If the first restore took a change after the newer backup from a server, the second needs a running server for it too.

[Origins in the records](second_restore_with_running_servers_ignores_newer_backup.md) have replaced this fix and its cost.

**Tests.** `SecondRestoreTest.PrefersANewerBackupToARecordThatTheFirstRestoreWrote`; `tests/faults/restore/second_restore_ignores_newer_backup.py`.
