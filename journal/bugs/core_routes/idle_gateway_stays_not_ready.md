# A gateway without a shard stays `not_ready` after its path has returned

**Found by.** A model that wrote none of the code.

**Cause.** Read, not traced. Only a returned probe clears `PathMonitor::has_failed()`, and a thread without a role sends none.

**Fix.** The status reports a failure only for 10 s after the thread's latest probe. An idle thread cannot test its path, because the
core routes no address to it.

**Cost.** A gateway without any role whose path is still broken shows as `ready`, as it already did after a restart.
See [idle_gateway_hides_path_failure.md](idle_gateway_hides_path_failure.md).

**Tests.** `ShardLeaseTest.PathFailureExpiresOnlyInAGatewayWithoutARole`; `tests/faults/core_routes/idle_gateway_stays_not_ready.py`.
