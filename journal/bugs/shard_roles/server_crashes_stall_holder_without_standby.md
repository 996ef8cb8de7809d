# A holder stalls when its standby and most servers crash

**Found by** a model that wrote none of the code.

**Symptom.** The standby and two of three servers were killed, and the third gateway was drained. A site whose owner and holder had
no fault stalled for 1.07 s (GATEWAY-3). With c5158f62 it stalls only in some runs.

**Cause.** `HolderRole::allow_takeover` lets the lease expire although no gateway can take over. It is the cost of
[that fix](reset_connections_stall_shards.md).

**Test.** `tests/faults/shard_roles/server_crashes_stall_holder_without_standby.py`, which is expected to fail.
