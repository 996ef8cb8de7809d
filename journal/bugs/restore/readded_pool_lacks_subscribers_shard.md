# A lost pool could be added again with too few shards

**Found by** a model that wrote none of the code.

**Symptom.** A restore lost a pool of 8 shards. `pool add --shards 2` succeeded, and a subscriber of shard 8 had no service.

**Cause.** A subscriber keeps its shard, and no gateway serves a shard without a pool.

**Fix.** `pool add` refuses if a subscriber with an address of the pool would have such a shard, and names the highest one.

**Cost.** `pool add` reads all subscribers.

**Tests.** `Provisioning.RejectsALostPoolWithoutTheShardsOfItsSubscribers`, `tests/faults/provisioning/readded_pool_lacks_subscribers_shard.py`.
