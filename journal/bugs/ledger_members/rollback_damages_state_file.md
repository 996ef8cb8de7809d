Found by a model that wrote none of the code, in the fix of [foreign_ledger_disk.md](foreign_ledger_disk.md).

**Symptom.** After an upgrade, a rollback to 15c68c6 and another upgrade, a member called its healthy disk damaged and was `empty`.

**Cause.** The state file's checksum was a new field. The old supervisor kept it as an unknown one while it changed the others.

**Fix.** The checksum is an earlier occurrence of the field `etcd_release`, which every parser drops. A second file could not be
replaced atomically with the first, and a format that the old release rejects would make a rollback discard the disk.

**Tests.** `MemberDiskTest.ReadsAFileThatAnEarlierReleaseHasRewritten`. The tester's script needs the old programs, so it is not in the tree.

**Cost.** None.
