# A hung etcd was never restarted

Found by a model that wrote none of the code.

**Symptom.** A member whose etcd was paused never answered again.

**Cause.** The supervisor watched only for an exit.

**Fix.** It queries its etcd at each poll, and restarts it with its data after 20 consecutive queries without an answer.

**Tests.** `FailingEtcdTest.test_hung_process`.

**Cost and limits.** Five local queries a second. A hang before etcd's first answer is not detected, because it looks
like the wait for a quorum.
