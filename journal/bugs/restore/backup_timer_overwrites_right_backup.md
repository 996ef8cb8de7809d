# The hourly backup overwrites the right backup after a wrong restore

**Found by** a model that wrote none of the code.

**Symptom.** After the restore of yesterday's file, the timer replaced today's, which alone had 5 of 10 subscribers.

**Cause.** `ledger backup` replaced any file.

**Fix.** The unit passes `--monthly`. If the day's file is of another generation or ledger, the backup goes beside it, and both expire with the month. Renaming the
old file was my first fix: the name that the operator had noted then led to the wrong backup, and a restore left up to 31 files for good.

**Test.** `tests/faults/restore/restore_misreads_only_surviving_disk.py`, `backup_timer_overwrites_right_backup.py`.
