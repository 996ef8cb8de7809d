# A holder and a standby without a core path kept their shard

**Found by.** A model that wrote none of the code.

**Symptom.** BIRD was killed on both hosts. The shard carried nothing, and a working third gateway never got it.

**Cause.** The holder took two failed paths for a router's failure, and tried no other standby.

**Fix.** That of [standby_without_core_blocks_handover.md](standby_without_core_blocks_handover.md). The shard still moves only to
a standby whose probes return.

**Cost.** None beyond that fix.

**Tests.** `ShardLeaseTest.ThirdGatewayReplacesAHolderAndAStandbyWithoutACorePath`;
`tests/faults/shard_roles/holder_and_standby_without_core_stall_shard.py`.
