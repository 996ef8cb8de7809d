# A gateway with a filtered trunk port took a shard and kept it

**Found by.** A model that wrote none of the code.

**Symptom.** The standby's trunk port was filtered, and the holder crashed. The shard carried nothing beside two working gateways.

**Cause.** A lease needs only outgoing connections. No offer reached the new holder, so it had no standby to compare its trunks
with.

**Fix.** A holder that has had no trunk message for 1 s and no standby for 0.5 s stops asking for its lease, if it reaches servers
and the ledger. The servers report it as silent, and another gateway takes over. Any trunk message ends that state. The lease
rules are unchanged.

**Cost.** While such a holder has no trunks, the servers return no counts to it.

**Tests.** `ShardLeaseTest.HolderThatAcceptsNoConnectionIsReplaced`; `tests/faults/shard_roles/unreachable_standby_keeps_shard.py`.
