# An owner stays with a holder without a lease if it cannot reach the successor

**Found by.** A model that wrote none of the code. It is still open.

**Symptom.** A host drops all TCP from the other hosts. Bundles with both owner and holder on it stall for 3.9 s. One run lost 172
upstream packets, counted as `unconfirmed`.

**Cause.** Read, not traced. The owner's search needs a trunk to the successor. `HealthMonitor::list_working_shards()` ignores shards
without a lease, so the owner reports no fault.

**Fix.** None was tried. A shard that has no lease for about 1 s could count as not working. That must not move every bundle of a shard
that has no lease at any server.

**Test.** `tests/faults/tcp_partition_stalls_owner_and_holder.py`, expected to fail.
