# Retiring the first pool stopped the group

**Found by.** A tester, a model that wrote none of the code.

**Symptom.** Every subscriber had moved to a second pool. When the routers stopped accepting the first one, no shard was served.

**Cause.** All path probes went to a shard's block of the first pool, so every gateway took its core path for dead.

**Fix.** While no probe returns, a thread also tries the blocks of all pools of all its shards (`FallbackProbes`), and continues with
one that returns. The takeover's route probes follow. A standby announces its probe address in every block.

**Cost.** One more host route per shard and further pool. When the probed pool loses its route, upstream packets wait for about 100 ms,
and those of the 75 ms before count as unconfirmed. A group with one pool behaves as before.

**Limit.** A thread whose shards have blocks only in pools without a route has no address that the core returns to it, and stays down.

**A twin.** A tester added a pool that the routers did not accept yet. A thread that probed one of its shards stopped the shards of
the first pool too. The same fix covers it.

**Tests.** `FallbackProbesTest`, `UnroutedPoolTest`, and in `tests/faults/`: `retired_first_pool_stops_group.py`,
`unrouted_pool_stops_other_sites.py`.
