# After a restore, a session had the backup's Class

**Found by** a model that wrote none of the code.

**Symptom.** In some runs, the first session after a restore had the former `Class`, although the server had given the new one
before the Start.

**Cause.** The answer arrived after the session was created and before its Start was due. That Start did not wait, so `Class` was
not copied again.

**Fix.** That of [second_session_in_outage_keeps_former_class.md](../radius/second_session_in_outage_keeps_former_class.md).

**Cost.** None beyond that fix.

**Tests.** `AccountingTest.EveryUnsentStartTakesTheLatestClass` and `tests/faults/restore/restore_revives_former_class.py`.
