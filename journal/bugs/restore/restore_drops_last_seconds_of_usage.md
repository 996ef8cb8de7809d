Found by a model that wrote none of the code.

**Symptom.** A restore with every process running reported completeness. The last 1 to 1.5 s of each active site's bytes were never billed.

**Cause.** The command read the accounts before it opened the cluster. The gateways counted on until they found it open, and then restarted from it.

**First fix.** `AccountTracker` polls each gateway until it exits, and stores its last accounts during its restart. That still lost the
time of one poll, what an owner sent after the gateway's exit, and everything if the command was interrupted after the opening.

**Fix.** A gateway that finds the new cluster runs for 300 ms more, so that the owners exit first. It then stops its threads, merges
its accounts into the shards that the restored ledger assigns to it, and exits. The tracker remains for gateways of earlier versions.

**Cost.** A gateway restarts 300 ms later, plus the time of two transactions, which is at most 2 s. In one run each, the
stall was 1.65 s before and 1.85 s after.

**Limit.** An owner's exit counts as [a crash](../counters/owner_crash_drops_billed_bytes.md). One that cannot reach the restored ledger outlasts the
gateway, which has [a fix of its own](restore_leaves_cut_off_owner_unbilled.md).

**Tests.** `FinalAccountWriter.RaisesOnlyTheAccountsOfShardsThatNameTheGateway`,
`AccountTracker.StoresTheHoldersLastAccountsUnlessItHasWrittenOthers`, and in `tests/faults`: `restore_drops_last_seconds_of_usage.py`, and
`interrupted_restore_drops_usage.py`, which tolerates no missing byte.
