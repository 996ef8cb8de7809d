# A second restore reverted the outage policy

**Found by** a model that wrote none of the code.

**Symptom.** A server without the ledger missed one restore. The next restore took its old outage policy.

**Cause.** `restore_settings()` compared the revisions of different clusters, also for pools.

**Fix.** It compares the cluster's generation first. A process of an earlier version exports none, and counts as the latest.

**Cost.** None.

**Tests.** `RestoreTest.OrdersSettingsByGenerationBeforeRevision` and `tests/faults/restore/second_restore_reverts_outage_policy.py`.
