# A successor that alone loses the ledger stalls its handover

**Found by.** A model that wrote none of the code.

**Symptom.** The standby's host lost the ledger just before the holder's SIGTERM. The holder exited, and the third gateway never served.

**Cause.** Read, not traced. A holder with a quorum closes its link after `handover_timeout`, before the successor aborts. It becomes idle
and exits, and the takeover [waits for votes](standby_without_ledger_blocks_takeover.md).

**Fix.** A handover [needs a successful request](handover_to_standby_without_ledger.md) of the standby. If the ledger is lost after that,
the holder waits for the abort of a successor that answers its keepalive, resumes, and selects another standby. And a gateway with a
quorum does not count as drained while a shard's record names it as the holder.

**Cost.** The shard still stalls for about 2 s. If the successor hangs after its answer, the holder waits 0.6 s longer than before.

**Tests.** `ShardLeaseTest.StoppingHolderResumesIfOnlyItsSuccessorLosesTheLedger` and
`ShardRoleTest.DrainIsUnfinishedIfTheSuccessorFailsBeforeItsCommit`; `tests/faults/shard_roles/successor_without_ledger_stalls_handover.py`.
