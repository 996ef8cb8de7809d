# A gateway without a shard stays `not_ready` after its path has returned

**Found by.** A model that wrote none of the code. It is still open.

**Cause.** Read, not traced. Only a returned probe clears `PathMonitor::has_failed()`, and a thread without a role sends none.

**Fix.** None was tried. The status could show the path as untested.

**Test.** `tests/faults/idle_gateway_stays_not_ready.py`, expected to fail.
