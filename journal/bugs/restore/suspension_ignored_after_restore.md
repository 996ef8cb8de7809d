# After a restore, a suspension succeeded without a confirmation

**Found by** a model that wrote none of the code.

**Symptom.** No host reached the restored ledger. `subscriber suspend` exited with 0, and the site had service 10 s later.

**Cause.** The restore cleared each record's owner, which runs until it notices the new ledger. A record without an owner needs no
[confirmation](../provisioning/suspension_not_confirmed.md).

**Fix.** The restore records that owner as fenced. Another such model found two gaps in that. An owner on a `--stopped` host made an
unchanged import fail, so it is not recorded. A server that had left at the time of the backup was never asked, so one that answers the
restore no longer counts as having left.

**Cost.** After a restore, the coordinators send a few fence notices for each bundle that had an owner.

**Tests.** `RestoreTest.OrphansEachBundleAboveEveryKnownEpoch`, `RestoreTest.FencesOnlyAnOwnerThatMayRun`, and in `tests/faults/`:
`suspension_ignored_after_restore.py`, `import_fails_after_restore_of_stopped_group.py`, `suspension_skips_server_stopped_in_backup.py`.
