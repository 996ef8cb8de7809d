# A second restore reverts the outage policy

**Found by** a model that wrote none of the code.

**Symptom.** A server could not reach the ledger, and so missed a restore. The policy was then changed from 60 s to 600
s. The next restore set 60 s without a warning, although the backup, the other server and the gateway had 600 s. It did
so before a9d2b499 too.

**Cause.** `restore_settings()` compares the revisions of different clusters.

**Suggested fix.** Order the settings by generation and revision, like the bindings.

**Test.** `tests/faults/second_restore_reverts_outage_policy.py`, which is expected to fail.
