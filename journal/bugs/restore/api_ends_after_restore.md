# The HTTP API exits at a restore

**Found by** a model that wrote none of the code.

**Symptom.** `stackbondctl web` exited with status 1, and no unit restarts an API with its options.

**Cause.** Its connections and its copy of the ledger belong to one etcd cluster, and nothing handled `ClusterReplacedError`.

**Fix.** It keeps listening, answers 503, and builds its backend again.

**Test.** `tests/faults/restore/api_ends_after_restore.py`.
