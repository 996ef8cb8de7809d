# A second restore drops a setting after a change of another

**Found by** a review of the [origins](second_restore_with_running_servers_ignores_newer_backup.md).

**Symptom.** An old backup was restored, and a subscriber got a rate plan. The restore of the newest backup lacked that backup's suspension.

**Cause.** The keys, the suspension and the rate plan share one origin, and the later change wins for all of them.

**Fix.** Each setting has its own origin. So do the address and the routed prefixes, which had the same fault, and each settles its
conflicts with other subscribers by its own version. A setting is taken with its part of the stored RADIUS answer, and with the value that
it has after a CoA, so no CoA becomes permanent.

**Cost.** About 170 bytes in each restored record, instead of 40. The newer backup's CoA ends.

**Limits.** A server's completion of a key rotation between the restores counts as a change of the key.

**Tests.** `SecondRestoreTest.TakesTheLatestVersionOfEachSetting` and the four tests after it;
`tests/faults/restore/second_restore_drops_setting_after_other_change.py`. The first replaces a test that expected the loss of the suspension.
