# Only the first Start after an outage got the new Class

**Found by** a model that wrote none of the code.

**Symptom.** With several sessions of one subscriber in an outage, the open one had the new rate plan and the former `Class`.

**Cause.** The fix of [radius_outage_keeps_former_class.md](radius_outage_keeps_former_class.md) copied `Class` again only for the
newest session, and only if its own Start had waited.

**Fix.** `Class` is copied again before the first transmission of every Start. An Access-Accept without `Class` now removes it. It
stays after a rejection, and if an earlier leader may have sent the Start.
[A later fix](accounting_outage_replaces_class_of_ended_sessions.md) excludes ended sessions that had their own answer.

**Cost.** One ledger read per batch of Starts.

**Tests.** `AccountingTest.EveryUnsentStartTakesTheLatestClass`,
`AccountingTest.AnAcceptanceWithoutClassRemovesTheClassOfAnUnsentStart` and
`tests/faults/radius/second_session_in_outage_keeps_former_class.py`.
