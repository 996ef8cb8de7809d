# A bootstrap or restore left a ledger that never started

Found by a model that wrote none of the code.

**Symptom.** It happened with a slow `fsync`, after an interruption, after a bootstrap with a clock that was ahead, and
beside Debian's etcd.

**Cause.** The cluster was opened before etcd had stored its members. A new generation ignored the one that running
servers report. The quick start used the address of Debian's etcd.

**Fix.** Staging waits for a quorum at every member and exceeds every witnessed generation. A repeated bootstrap fails
without a quorum. The quick start uses 127.0.0.2, and its test now runs the guide's own plan.

**Tests.** In `tests/faults`: `ledger_bootstrap_hangs.py`, `interrupted_bootstrap_never_completes.py`,
`restore_fails_after_bootstrap_with_clock_ahead.py` and `quick_start_collides_with_debian_etcd.py`.

**Cost and limits.** A bootstrap waits for one more election.
