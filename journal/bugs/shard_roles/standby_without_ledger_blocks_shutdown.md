# A standby without the ledger blocked a shutdown

**Found by.** A model that wrote none of the code.

**Symptom.** Only the standby's host could not reach the ledger. The holder had not exited 45 s after SIGTERM, although a third
gateway worked.

**Cause.** The holder took the standby's lack of a quorum for a ledger outage, and waited for its end.

**Fix.** That of [standby_without_core_blocks_handover.md](standby_without_core_blocks_handover.md). Without a third gateway the
holder still waits.
The removed standby cannot read its removal, and its route took the probes of the next one. It withdraws that route after a refusal.

**Cost.** None.

**Tests.** `ShardLeaseTest.DrainingHolderReplacesAStandbyWithoutTheLedger`;
`tests/faults/shard_roles/standby_without_ledger_blocks_shutdown.py`.
