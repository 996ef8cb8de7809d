# Ended sessions got a later session's Class

**Found by** a model that wrote none of the code.

**Symptom.** Three sessions in an accounting outage each had an Access-Accept with another `Class`. All were reported with the
last one.

**Cause.** The fix of [second_session_in_outage_keeps_former_class.md](second_session_in_outage_keeps_former_class.md) copied
the latest `Class` into every unsent Start.

**Fix.** The leader records which sessions were stored before their answer, and copies the next answer's `Class` into them when
it arrives. Otherwise only the site's current session takes the latest `Class` before its Start.
`AccountingTest.EveryUnsentStartTakesTheLatestClass` now has the pending Access-Request of the outage that it models. Without
one, it asserted this bug.

**Cost.** That record is in memory. After a change of the leader, a session that ended without an answer can keep the `Class`
that was in effect while it ran.

**Tests.** `AccountingTest.EachSessionKeepsTheClassOfItsOwnAnswerDuringAnAccountingOutage` and
`tests/faults/radius/ended_session_has_wrong_class.py accounting_outage_replaces_class_of_ended_sessions`.
