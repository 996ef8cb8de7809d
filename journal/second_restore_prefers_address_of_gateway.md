# A second restore prefers a gateway's outdated address

**Found by** a review of the [origins](second_restore_with_running_servers_ignores_newer_backup.md).

**Symptom.** An old backup was restored. The newest one was restored while only the gateway ran, and its address change was missing.

**Cause.** A gateway exports no origin, so without a server's or a member's copy its address counts as a change after the first restore.

**Not fixed.** Untried: put `bindings_origin` into the notices, and let `NoticeReader` keep and export it.

**Test.** `tests/faults/second_restore_prefers_address_of_gateway.py`, an expected failure.
