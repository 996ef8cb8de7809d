# A pool that is added again reserves a subscriber's address

**Found by** a model that wrote none of the code.

**Symptom.** A lost pool of 2 shards was accepted with 4. The subscriber with the last address of a new block joined and got no
replies, while `status` reported no problem.

**Cause.** `check_subscriber_shards` (src/provisioning/address_pools.cpp) checks only that the subscribers' shards exist. The last address of a
block is the standby's probe address, for which the standby announces a host route.

**Fix.** `pool add` refuses a pool if a subscriber has one of its reserved addresses.

**Tests.** `Provisioning.RejectsALostPoolThatWouldReserveASubscribersAddress` and
`tests/faults/provisioning/readded_pool_reserves_subscribers_address.py`.
