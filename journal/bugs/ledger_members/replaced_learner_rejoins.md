# A failed learner could not be removed, and joined again

**Found by** a model that wrote none of the code.

**Symptom.** `ledger remove-member` answered that the ledger has no such member. The replaced host later joined as a sixth member.

**Cause.** Another member had taken the failed learner out of etcd, which leaves its admission. The command refused before it revoked that.

**Fix.** The command also accepts an endpoint that only has an admission record. It can thus be repeated.

**Tests.** `Installation.LedgerMemberTest`, `tests/faults/ledger_members/replaced_learner_rejoins.py`.
