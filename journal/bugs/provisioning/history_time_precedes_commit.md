# The address history dated a change before its commit

Found by a model that wrote none of the code.

**Symptom.** After a ledger outage of 40 s during `subscriber set`, the history named the wrong address for that time, as certain.

**Cause.** The event has a time from before the commit, and etcd records none.

**Fix.** A command opens a commit window before its transactions, which are conditional on it. It deletes the window if they end within
a second, and otherwise stores its end. An event is uncertain within its window. A later command or `history prune` fences and ends an
abandoned window. Confirming each event instead would double an import's writes; this costs two commits for up to 2,048 subscribers. A stored
window is one small key. The audit log keeps the time of the attempt.

**Tests.** `HistoryTest.BoundsTheTimeOfACommitThatTheLedgerDelays`, `tests/faults/provisioning/history_dates_change_before_its_commit.py`.
