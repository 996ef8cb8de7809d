# A restore drops the last confirmed change of an intact disk

**Found by** a model that wrote none of the code, in a test of fab575b1.

**Symptom.** An API token was revoked, the group lost power at once, and both followers their disks. In 3 of 6 runs the restore from the leader's disk revived the
token, although that disk's log had the revocation.

**Cause.** etcd syncs an entry before it confirms it, but the commit index only with the next entry, and the database 100 ms later. `--force-new-cluster` drops the entries
above the stored commit index (`restartAsStandaloneNode` in its source). The read from a running member had the same gap: a follower may have stored an entry whose commit
it never hears of.

**Fix.** `commit_log_entries()` appends a record to the copy's log that commits its last entry. Every voter now reads such a copy, also if its etcd answers.
[restore_survivors.md](../../restore_survivors.md#entries-above-the-commit-index) has the options and the limit.

**Cost.** Every surviving voter needs disk space for a copy of its data, and one more start of etcd. The supervisor knows the format of etcd's log.

**Test.** `tests/faults/restore/restore_drops_last_log_entry.py` cuts a real log after the revocation, so it needs no timing. `EtcdLogTest` has replaced entries, segments and damage.
