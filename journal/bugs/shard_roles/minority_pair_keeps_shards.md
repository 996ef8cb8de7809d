# A holder and its standby keep a shard that no owner reaches

**Found by** a model that wrote none of the code.

**Symptom** (GATEWAY-2, BRIEF-9). A switch split four hosts into two pairs. A site whose holder and standby were in the pair without the
ledger's quorum stalled until the recording ended, after 14 s. With the two in different pairs it stalled for 0.5 s.

**Cause.** By reading: `find_quorum_time` lets the holder, its standby and one server renew the lease, and the other pair's owners cannot
reach them. It is the stated cost of [an earlier fix](isolated_host_pair_loses_upstream.md).

It was not run with 15c68c6.

**Test.** `tests/faults/shard_roles/minority_pair_keeps_shards.py`, which is expected to fail.
