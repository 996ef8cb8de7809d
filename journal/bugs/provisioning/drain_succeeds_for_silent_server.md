# `drain` reported a silent server as drained

**Found by** a model that wrote none of the code.

**Symptom.** A member did not answer one query. `drain` printed "is drained" and exited with 0, while the server owned its bundles.

**Cause.** The command took silence as proof that the process was stopped. It did the same for a gateway.

**Fix.** It refuses for a silent server that is not evicted, and for a silent gateway that holds a shard. With `--force` it stores
the drain and reports `draining`.

**Cost.** A crashed process needs `--force` until the others have replaced it.

**Test.** `tests/faults/ownership/drain_succeeds_for_silent_server.py`.
