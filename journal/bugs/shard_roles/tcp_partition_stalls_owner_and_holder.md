# An owner stayed with a holder without a lease if it could not reach the successor

**Found by.** A model that wrote none of the code.

**Symptom.** A host dropped all TCP from the other hosts. Bundles with both owner and holder on it stalled for 3.9 s. One run lost 172
upstream packets, counted as `unconfirmed`.

**Cause.** The owner's search needs a trunk to the successor. `HealthMonitor::list_working_shards()` included shards
without a lease, so the owner reported no fault.

**Fix.** Such a shard is not working. A bundle moves only if a peer's trunk has worked for 1 s, so a shard that has no lease anywhere moves none.
The stall is now about 2 s.

**Not covered.** The upstream packets that the isolated owner received in that time are still lost as `unconfirmed`. As after a crash of
owner and holder, no reachable process knows the position.

**Tests.** `StalledTrunk.TrunkToAHolderWithoutALeaseIsStalled`; `tests/faults/shard_roles/tcp_partition_stalls_owner_and_holder.py`.
