# A second restore drops a setting after a change of another

**Found by** a review of the [origins](second_restore_with_running_servers_ignores_newer_backup.md).

**Symptom.** An old backup was restored, and a subscriber got a rate plan. The restore of the newest backup lacked that backup's suspension.

**Cause.** The keys, the suspension and the rate plan share one origin, and the later change wins for all of them.

**Not fixed.** An origin for each setting is untried. It must also merge the two records' RADIUS state, or a CoA becomes permanent.

**Test.** `tests/faults/second_restore_drops_setting_after_other_change.py`, an expected failure.
