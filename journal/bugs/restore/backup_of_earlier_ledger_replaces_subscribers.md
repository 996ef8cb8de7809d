# Another ledger's backup replaces subscribers

**Found by** a model that wrote none of the code.

**Symptom.** A trial's backup was restored by mistake. It replaced subscriber 1 and added an admin token, and the right backup did not repair that.

**Cause.** Every bootstrapped ledger was generation 0, so the merge compared revisions of unrelated ledgers.

**Fix.** `ledger bootstrap` writes a random identifier, which every process and every restore keeps. A restore refuses a backup whose identifier differs from a
process's, or from that of the only surviving members. It leaves out a member with a foreign disk, with a warning. Between two ledgers without an identifier,
it refuses if one generation has two names for one subscriber id.

**Cost.** One new key. If a foreign backup was restored without any survivor, the hosts that then started must be stopped for the right one.

**Test.** `RandomRestoreTest` (`check_foreign_copies`), `RestoreTest.RefusesAForeignBackupOfAnEarlierReleaseByItsSubscribers`,
`tests/faults/restore/backup_of_earlier_ledger_replaces_subscribers.py`.
