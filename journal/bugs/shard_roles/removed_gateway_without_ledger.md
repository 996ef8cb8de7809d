# A removed gateway without the ledger continued beside its successor

**Found by.** A model that wrote none of the code, by reading. A developer reproduced it on real processes.

**Symptom.** A group's only gateway lost the ledger and the operator's host. `gateway remove` succeeded, and another gateway took the
shards. Both announced them, and 13 of 24 flows stalled. With a server cut off beside it, the removed gateway also kept writing.

**Cause.** An only voter grants itself a lease, and learned of its successor only from the ledger.

**Fix.** A server now also answers a request that it refuses, with the tenure that it has read. If it has voted for the holder's
tenure before, the new one is later, because a server reads the ledger in order. The only voter then stops writing and gives up its
preference. That takes one heartbeat of 100 ms, and the successor waits 550 ms. `model/shard_handover.pml` checks it. A holder with
other voters ignores the report, because its successor may still be waiting for them.

**Cost.** One more vote in an answer. A server of 15c68c6 sends it only while the successor is silent. After a restore, an only
gateway that restarts later than a server stops until it has restarted.

**Impossible.** Stopping a removed gateway that keeps its lease and reaches no process with the ledger. Compare two runs. In the
first, the other hosts lose power. In the second, they lose only their connection to this one, and an operator removes its gateway.
The gateway receives the same in both. In the first it must carry on, because established traffic is promised without the ledger.
The operator's side is no better off: it sees the same whether the host is cut off or dead, and the command exists for the dead one.
The routers cannot decide it either (`two_of_three_hosts_down.md`). Only the operator can, by turning the host off.

**Tests.** `ShardGroupTest.OnlyGatewayWithoutTheLedgerStopsBeforeItsSuccessorServes`, and in `tests/faults/`:
`removed_gateway_keeps_its_routes.py`, and `removed_gateway_writes_in_partition.py`, which is expected to fail.
