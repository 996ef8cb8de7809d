# One wrong clock deleted the history

**Found by.** A tester, a model that wrote none of the code.

**Symptom.** One `history prune` on a host whose clock was two years ahead deleted the audit log, past bindings and usage snapshots.

**Cause.** The horizon came from the caller's clock alone.

**Fix.** Servers report their clock in their status. The command takes the earlier of its own time and the lower median of the
servers' hosts. With fewer than two such hosts it refuses to advance the horizon by more than 7 days, unless `--retention-days` is
given. A bound per run alone was rejected: an hourly timer would still delete everything within days.

**Cost.** One status query per server and run, and a new status field. A group with one server's host needs one manual run
after a pause of over a week. There, a wrong clock still deletes up to 7 days early, and the very first run has nothing to compare with.

**Tests.** `HistoryTest.PrunesNothingByOneClockThatIsAhead`, `tests/faults/provisioning/wrong_clock_prunes_history.py`.
