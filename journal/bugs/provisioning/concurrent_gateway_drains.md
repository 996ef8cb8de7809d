# Concurrent commands drained every gateway

Found by a model that wrote none of the code.

**Symptom.** Three `drain` commands at once all succeeded. No shard had a standby, and a crash stopped its sites.

**Cause.** The fix for concurrent drains covered only servers. A gateway's check ran outside `commit_drain`, and ignored drains that
were in the ledger and not yet in a status.

**Fix.** The check runs inside `commit_drain`, and skips each gateway that has a drain key. It costs two more reads.

**Test.** `tests/faults/shard_roles/concurrent_gateway_drains_end_failover.py`.
