# A restore ignores hosts that are newer than its backup

**Symptom.** The backup preceded the first start of every server and gateway. The restore asked none of them, and they restarted
and lost their newer records. The first run of `bench/ledger_backup.py` did that by mistake.

**Cause.** The survey starts from the addresses in the backup, and took their absence for the absence of processes.

**Fix.** The supervisors know whether a client of the lost ledger runs. If one does and no process has answered, the command
asks for `--query` or `--stopped`.

**Test.** `tests/faults/restore/restore_ignores_hosts_newer_than_backup.py`.
