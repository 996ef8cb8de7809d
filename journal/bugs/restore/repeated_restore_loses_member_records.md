# The repeat of an interrupted restore loses a member's records

**Found by** a trial of the limit in [restore_with_one_server_loses_changes.md](restore_with_one_server_loses_changes.md).

**Symptom.** Two of three hosts lost their disks, and the first restore was killed. Its repeat undid 4 of 12 suspensions, and lost the keys of 2 of
12 new subscribers.

**Cause.** `stage_cluster()` makes the remaining member move its data to `replaced-GENERATION`. Only the killed command had read it.

**Fix.** Before a supervisor replaces its running etcd for a restore, it saves the bundle records and the lineage in `restore.snapshot`.
Every restore asks for that file, and treats it like a running member. The supervisor deletes it when it is a voter again.
A file of the command would not have covered a repeat on another host.

**Cost.** One more read and one write of all records at each remaining member. The supervisors' protocol has two new optional fields.

**Limit.** A supervisor of 15c68c6 saves nothing, and neither does one with a full disk.

**Tests.** `RepeatedRestoreTest.test_keeps_records_of_replaced_member`; `tests/faults/restore/repeated_restore_loses_member_records.py`.
