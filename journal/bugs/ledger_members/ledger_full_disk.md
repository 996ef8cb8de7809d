# A full disk crashed the supervisor

Found by a model that wrote none of the code.

**Symptom.** `stackbond-ledger` exited 13 times in 25 s, and showed `waiting_for_peers`.

**Cause.** Nothing caught the failure to write the state file.

**Fix.** The supervisor stops etcd, shows `etcd_failing` with the cause, and retries.

**Tests.** `tests/faults/ledger_members/full_disk_crashes_supervisor.py`.

**Cost and limits.** None.
