# A restored shard waited for a failed gateway

**Found by.** A tester, a model that wrote none of the code.

**Symptom.** A gateway was killed when `ledger restore` returned. Its shards had no holder until it was started or removed.

**Cause.** The restore named the running holder as the only voter of its lease, so nobody else could end that lease.

**Fix.** A gateway reports each shard's witnesses, and the restore writes them, with the standby, into the shard's record. They cannot
change any more, because the gateways are asked after the old ledger has stopped. The ordinary takeover then applies.

**Cost.** One field of the gateway's status. A gateway that restarts late after a restore can lose its shards for about 3 s.
The shards of a gateway of 15c68c6 still wait for it.

**Tests.** `tests/faults/restore/restored_shard_waits_for_failed_gateway.py`.
