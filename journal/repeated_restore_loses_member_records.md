# The repeat of an interrupted restore loses a member's records

**Found by** a trial of the limit in [restore_with_one_server_loses_changes.md](restore_with_one_server_loses_changes.md).

**Symptom.** Two of three hosts lost their disks, and the first restore was killed. Its repeat undid 4 of 12 suspensions, and lost the keys of 2 of
12 new subscribers.

**Cause.** `stage_cluster()` makes the remaining member move its data to `replaced-GENERATION`. Only the killed command had read it.

**Fix.** None was tried. Either the command saves the members' records to a file until the cluster is open, or a member serves those of its
replaced directory. Only the latter also covers a repeat on another host.

**Test.** `tests/faults/repeated_restore_loses_member_records.py` is expected to fail.
