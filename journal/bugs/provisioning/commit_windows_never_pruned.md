# Closed commit windows stayed in the ledger for ever

**Found by** a review of the fix in [history_time_precedes_commit.md](history_time_precedes_commit.md).

**Symptom.** Each slow or abandoned change of an address left one key, which every query of the address history reads.

**Cause.** `history prune` did not know these keys.

**Fix.** It deletes a window that ended before the retention, unless a stored event has its time. The start of a current binding
thus stays uncertain.

**Test.** `HistoryTest.PrunesACommitWindowWithItsLastEvent`.
