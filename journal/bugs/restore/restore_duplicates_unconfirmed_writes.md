# Upstream packets reached the core twice after a restore

**Found by.** Two models that wrote none of the code: one by reading, and one on real processes.

**Symptom.** The old holder lacked the restored ledger, and its probes had stopped returning. 18 to 21 packets reached the core twice, in no counter.

**Cause.** Two callers reported the final positions. The one for a restore ended the terms, but left the writes that awaited their probes unsettled. It reported the confirmed
position as the write bound, and the sites sent those packets again.

**Fix.** `PositionReporter::finish_tenure` closes the shard and collects the positions for both, and asserts that no write is unsettled. The stored final positions already followed `close_shard`.

**Cost.** Those packets count as `unconfirmed`: 22 in the same case.

**Tests.** `GatewayRestart.RequestedPositionsIncludeTheWritesThatAwaitTheirProbes`; `tests/faults/restore/restore_duplicates_unconfirmed_writes.py`.
