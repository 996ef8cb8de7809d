# A restore ignores a member that has restarted with all its data

**Found by** a model that wrote none of the code.

**Symptom.** The group lost power, and two of three members their disks. The restore returned the backup's 12 subscribers instead of 23, revived an
admin token, and exited with 0.

**Cause.** etcd answers no read before its first quorum. `LedgerSaver` logged that and reported success, and the supervisor did not try at all
while etcd was not running.

**Fix.** If its etcd does not answer, the supervisor stops it, copies the data directory, and reads the copy with `--force-new-cluster`. Any failure
now stops the restore before that member's data is replaced. The exception is data with which etcd exits although it runs with an empty directory: the
restore then goes on and names the member. See [restore_survivors.md](../../restore_survivors.md).

**Cost.** Disk space for one copy of the data, and one more start of etcd.

**Test.** `tests/faults/restore/restore_misreads_only_surviving_disk.py`, `restore_ignores_restarted_member.py`.
