# A restore leaves the last packets of an owner without the ledger unbilled

**Found by** a trial of the limit in [restore_drops_last_seconds_of_usage.md](restore_drops_last_seconds_of_usage.md).

**Symptom.** At 0.5 Mbit/s, `down_bytes` lacked three packets that the site had received, which is about 50 ms of traffic.

**Cause.** The gateway stops its threads before it stores its accounts. The owner sends from its queue until its trunk closes.

**Fix.** A gateway that finds the restored ledger ends all terms at once, and accepts no new one. An owner sends nothing without a term,
and its last checkpoint arrives in the 300 ms for which the gateway still runs.

**Cost.** The stall of a restore begins up to 250 ms earlier, if the gateway finds the new ledger before the owner does.

**Tests.** `GatewayRestart.FinalAccountsHaveTheLastCheckpointOfEachEndedTerm`; `tests/faults/restore/restore_leaves_cut_off_owner_unbilled.py`.
