# A second restore erased the ledger that the first had opened

**Found by** a model that wrote none of the code.

**Symptom.** Two restores ran at once, or an interrupted one was repeated at once. The first opened its cluster, so the servers and gateways
restarted. The second replaced that cluster with the bare backup, and every newer subscriber was lost.

**Cause.** The command tested for a quorum once, seconds before it staged its cluster, and a supervisor accepted any higher generation.

**Fix.** The request lists the clusters that the command has seen open, and a supervisor replaces no other open one. While a majority runs a
listed one, the command waits for its quorum first. A member that has staged the second cluster rejoins if the others open the first.

**Tests.** `StartDecision.ReplacesAnOpenClusterOnlyIfTheCommandHasSeenIt`, `tests/faults/restore/second_restore_erases_opened_ledger.py`.

**Cost.** One optional field. A restore waits for `--timeout` if a majority runs with its data and has no quorum.
