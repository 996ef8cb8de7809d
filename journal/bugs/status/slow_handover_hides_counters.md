# `show bundle` had no counters in a slow handover

**Found by** a developer, from a lead.

**Symptom.** The successor lost the ledger in a handover, which was aborted after 2 s. `show bundle` returned null counters without a
warning, and said that the gateway did not answer, although it did.

**Cause.** The command repeated its query only for `--query-timeout`, which is 1 s.

**Fix.** It repeats for 5 s, like `subscriber usage`. An answer without the counters now causes a warning.

**Cost.** The command takes 5 s instead of 1 s while a gateway holds the shard and cannot serve it.

**Tests.** `StackbondctlHandover.ShowBundleWaitsForCountersBeyondTheQueryTimeout`; `tests/faults/counters/slow_handover_hides_counters.py`.
