# An import applied rows twice after a lost response

Found by a model that wrote none of the code.

**Symptom.** A subscriber that was removed during an import came back, and a suspension was undone.

**Cause.** The store repeats a transaction whose response is lost. The repeat fails on its conditions, and the command took that for a
conflict and planned the row again, on top of later changes.

**Fix.** Each change writes an audit record under a unique key. After a failure the command reads that key, which shows its own write
even if the subscriber has changed again. Comparing the subscriber's record would not. `outage-policy set` and `history prune` had the
same loop. The cost is one read for each conflict.

Not changed: a command that has timed out may still apply later. [An import that met a conflict](import_stopped_by_conflict.md) has its own entry.
etcd bounds a transaction's size, so a large import cannot be one.

**Tests.** `Provisioning.LostResponseDoesNotReviveASubscriberThatWasRemovedSince`, `tests/faults/provisioning/import_revives_removed_subscriber.py`.
