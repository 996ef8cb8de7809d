# A second restore with running servers ignored the newer backup

**Found by** a model that wrote none of the code.

**Symptom.** After a total loss, an old backup was restored and the services started. The restore of the newest backup then lacked
that backup's suspension, removal, address change, revoked key and outage policy.

**Cause.** The first restore raised every epoch and the generation, so its old values ranked above the newer backup's.

**Fix.** A restore stores in each record its origin: the epoch and revision of the copy that the values came from. Later restores compare
and keep origins. The bindings have their own, because a gateway knows only them. An origin has a digest of the values, so any program's
change voids it, and a new owner or session does not. The outage policy's origin is a generation and a revision.

**Cost.** About 40 bytes in each restored record. A site whose settings the second restore replaces needs a new session.

**Limits.** A restore by 15c68c6 stores no origins. Drains have none. See also
[a change between the restores](second_restore_drops_setting_after_other_change.md) and
[a gateway's address](second_restore_prefers_address_of_gateway.md).

**Tests.** `SecondRestoreTest`; `tests/faults/restore/second_restore_with_running_servers_ignores_newer_backup.py`.
