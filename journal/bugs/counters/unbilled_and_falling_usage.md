# The bill omitted bytes, and printed usage could fall

**Found by.** A tester, a model that wrote none of the code.

**Symptom.** A site that restarted its agent every 0.93 s was billed for 61% of its download. A gateway's route loss removed up to
500 ms. After a power loss, `show bundle` printed less than before.

**Cause.** The owner reports its sent bytes every 500 ms, and nothing carried the rest when a term ended. Reads returned the
holder's memory, of which the standby and the ledger have delayed copies.

**Fix.** The owner sends a last checkpoint, which the gateway accepts for the ended term. A claim, also a rejected one, raises the
bytes to those of the owner's copy.

`show bundle`, `subscriber usage`, the snapshots and RADIUS have the gateway commit the accounts, and report a total only once the
ledger has it. A new holder merges the ledger's checkpoint into its replica before it writes one. Periodic RADIUS updates take the
latest checkpoint: a commit for each would write about 1.3 MB/s with 40,000 sites in three shards (computed).

**Cost.** A read of changed counters takes a ledger commit. `subscriber usage` fails while a gateway cannot commit, and `show
bundle` then warns. Each change of holder reads the shard's checkpoint in the background.

**What remains.** See [owner_crash_drops_billed_bytes.md](owner_crash_drops_billed_bytes.md).

**Tests.** `GatewayCounters.Bills*`, `GatewayCounters.SavesTheUsageOnRequest`, and in `tests/faults/`:
`session_end_loses_down_bytes.py`, `down_bytes_omit_end_of_each_session.py`, `gateway_route_loss_drops_billed_bytes.py`,
`usage_falls_after_host_failure.py`. `gateway_failure_drops_billed_bytes.py` is a tester's attempt to break the fix, and passes.
