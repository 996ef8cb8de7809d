# A "complete" restore resets the retention and loses history

**Found by** a model that wrote none of the code.

**Symptom.** All members lost their disks while every host ran. The restore printed no warning, the retention fell from 3,650 to 400 days, and the next prune
deleted records. The day's usage snapshot was gone.

**Cause.** No process watched the retention. Completeness considered only servers and gateways, although only members have the history.

**Fix.** Setting the retention also writes a key of the group. The old key stays for earlier releases, and because its daily change would outrank the right backup's
setting. Unless a member has the latest revision that any process has seen, the restore prints which history may be missing, and is not `is_complete`.

**Test.** `RandomRestoreTest`, `RestoreTest.ReportsAMissingHistoryUnlessAMemberHasTheLatestRevision`, `tests/faults/restore/complete_restore_hides_lost_history.py`.
