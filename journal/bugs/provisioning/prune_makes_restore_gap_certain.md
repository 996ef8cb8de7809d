# Pruning made the history certain about a restore's gap

**Found by** a model that wrote none of the code.

**Symptom.** Once a restore was older than the retention, `address history --at` named, as certain, a subscriber that did not
have the address.

**Cause.** `prune_history()` deleted the restore's audit record, which is the only description of the gap. It kept the open
binding that spans the gap.

**Fix.** The record of a restore is never pruned. Answering `no` for all times before the retention was rejected, because most
of those answers are provable.

**Cost.** One key for each restore stays.

**Limit.** A record that an earlier version has pruned does not return.

**Tests.** `HistoryTest.NeverPrunesTheRecordOfARestore`, `tests/faults/restore/prune_makes_restore_gap_certain.py`.
