# A blocked log hung a server

**Found by.** A tester, a model that wrote none of the code.

**Symptom.** When the reader of a server's standard error stopped reading, the server stopped answering joins and health checks.

**Cause.** Every thread wrote its log lines itself, with a blocking call under one mutex.

**Fix.** `LogWriter` writes on a thread of its own, with a backlog of 256 KiB. Further lines are discarded, and the next line of
that event states their number. `O_NONBLOCK` was no option, because other processes share the open file.

**Cost.** One thread per daemon. A crash can lose the latest lines, so the caller waits up to 2 ms for an error's line.

**Tests.** `Logging.CountsWhatItSuppressedWhileTheReaderDoesNotRead`, `tests/faults/daemon/blocked_log_hangs_server.py`.
