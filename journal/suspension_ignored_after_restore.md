# After a restore, a suspension succeeded without a confirmation

**Found by** a model that wrote none of the code.

**Symptom.** No host reached the restored ledger. `subscriber suspend` exited with 0, and the site had service 10 s later.

**Cause.** The restore cleared each record's owner, which runs until it notices the new ledger. A record without an owner needs no
[confirmation](suspension_not_confirmed.md).

**Fix.** The restore records that owner as fenced.

**Cost.** After a restore, the coordinators send a few fence notices for each bundle that had an owner.

**Tests.** `RestoreTest.OrphansEachBundleAboveEveryKnownEpoch`, `tests/faults/suspension_ignored_after_restore.py`.
