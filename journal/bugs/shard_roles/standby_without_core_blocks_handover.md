# A standby without a core path blocked a drain

**Found by.** A model that wrote none of the code.

**Symptom.** A gateway had lost its routes. A drain of another one failed after 20 s, and SIGTERM lost 0.7 s of downstream
packets, although a third gateway worked.

**Cause.** A thread without a path remains the standby of one shard, to have a probe address. It reports itself as fit for that
shard, so nobody replaced it.

**Fix.** A holder that needs a successor, because it drains or its path is down, judges its standby itself. After 1 s without a
stable path or a ledger quorum it records the standby as unfit, and another gateway replaces it. The removed one can return after
1 s.

**Cost.** A router's failure causes two commits for each shard. Gateways without any other role take turns as a standby until it
ends.

**Tests.** `ShardLeaseTest.DrainingHolderReplacesAStandbyWithoutACorePath`;
`tests/faults/shard_roles/standby_without_core_blocks_handover.py`.
