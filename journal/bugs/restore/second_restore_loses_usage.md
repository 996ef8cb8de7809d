# A second restore loses usage

**Found by** a model that wrote none of the code.

**Symptom.** A site sent 514,000 bytes between the two backups, and 616,800 between the two restores. Its usage was then 616,884, without a warning.

**Cause.** `merge_account` in `src/ledger/account_record.h` keeps the copy with the higher sum. The newer backup and the running gateway have each
counted on from the outdated backup, so neither includes the other. 15c68c6 was not run.

**Test.** `tests/faults/restore/second_restore_loses_usage.py`, an expected failure.
