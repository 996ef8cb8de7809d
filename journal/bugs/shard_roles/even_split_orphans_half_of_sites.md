# An even split of four hosts orphans half of the sites

**Found by** a model that wrote none of the code.

**Symptom** (TIME-3, GATEWAY-2). Two pairs of hosts reached the ledger and the routers, but not each other. 4 of 8 sites carried nothing for
the recorded 30 s. With one host against three, the longest stall was 1.3 s.

**Cause.** By reading: `FailureDetector::evict_if_agreed` evicts the servers of one pair. That pair's gateways keep their shards, because
`find_quorum_time` accepts a holder, its standby and one evicted server, and `HolderRole::allow_takeover` does nothing while a standby
responds. No active server reaches those holders.

It was not run with 15c68c6.

**Test.** `tests/faults/shard_roles/even_split_orphans_half_of_sites.py`, which is expected to fail.
