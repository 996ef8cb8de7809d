# A server with a hung worker was never restarted

**Found by.** A tester, a model that wrote none of the code.

**Symptom.** A server whose worker thread was paused was evicted, but kept sending `WATCHDOG=1` to systemd.

**Cause.** The control thread sent the keepalives regardless of the other threads.

**Fix.** A keepalive requires that every worker, and the TCP listener's thread, has run since the previous one was due. The
gateway already checked its packet threads, and the agent carries packets on the thread that sends the keepalives. The threads for
the ledger client, the metrics and the log are not checked.

**Cost.** The idle TCP listener wakes four times per second.

**Tests.** `tests/faults/daemon/hung_worker_is_never_restarted.py`.
