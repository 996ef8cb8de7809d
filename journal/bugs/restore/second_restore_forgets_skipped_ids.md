# A second restore forgets the skipped ids

**Found by** a model that wrote none of the code.

**Symptom.** A subscriber with id 3 was newer than both backups, and was lost in a restore without servers. After a second restore with running
servers, a new subscriber got id 3. Without that restore it got 1000402.

**Cause.** `restore_last_identifier` in `src/restore/reconciliation.cpp` starts from the backup's `last_id`, and skips nothing if every process
takes part. No process knows the `last_id` of the first restore. 15c68c6 was not run.

**Test.** `tests/faults/restore/second_restore_forgets_skipped_ids.py`, an expected failure.
