# A second restore replaces a pool of its backup

**Found by** a model that wrote none of the code.

**Symptom.** The outdated backup lacked 100.65.0.0/16 and 100.66.0.0/16, and the operator added the second again. After the restore of the newest
backup, `pool list` lacked the first and had the second twice, without a warning. No command removes a pool.

**Cause.** A pool's key is its index (`add_pool`), and `restore_settings` in `src/restore/reconciliation.cpp` merges pools by key, not by prefix.
15c68c6 was not run; its restore takes no pools from running processes.

**Test.** `tests/faults/restore/second_restore_replaces_pool.py`, an expected failure.
