# A holder that reaches only its own host's server keeps its shards

**Found by.** A model that wrote none of the code.

**Symptom.** A firewall reset one host's connections to the other servers and gateways.
It kept the ledger and its shards, and 3 of 8 sites carried nothing for as long as the fault lasted.

**Cause.** A reset makes a witness unresponsive at once, while its last grant is still recent. The holder took those grants for a
working quorum, and removed every voter except the local server. No other gateway could then reach a quorum. Voters that fail one
after another led to the same state.

**Fix.** A holder that reaches no standby and under half of the servers that are not evicted removes no witness. If its voters still
grant the lease, it commits those servers as its witnesses. The lease then expires, and the ordinary takeover follows. If none has
followed after 1.25 s, the holder removes the silent voters as before, unless it reaches only evicted servers.
The quorum rules are unchanged: `model/shard_lease.pml` already lets a holder commit voters that have granted nothing.

**Cost.** If the standby and most servers crash together, and no other gateway can take over, the shard stalls for about 1 s.
That was already so after a power loss.

**Tests.** `MinorityHolderTest`; `tests/faults/shard_roles/reset_connections_stall_shards.py`.
