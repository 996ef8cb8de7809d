# A second restore dropped changes that the first had recovered

**Found by** a model that wrote none of the code.

**Symptom.** The restore of an older backup recovered 12 later suspensions. That of a newer backup, which also preceded them, undid 4,
although the remaining member had them.

**Cause.** [The member's records](second_restore_ignores_newer_backup.md) were dated by one revision in the lineage, which omitted the
revisions of recovered records.

**Fix.** Each record has its own [origins](second_restore_with_running_servers_ignores_newer_backup.md), and that rule is removed.

**Cost.** That of the origins.

**Tests.** `SecondRestoreTest.KeepsAChangeThatTheFirstRestoreRecovered`; `tests/faults/restore/second_restore_drops_recovered_changes.py`.
