# A Start that waited in an outage had the former Class

**Found by** reading the fix of [radius_outage_hides_changed_answer.md](radius_outage_hides_changed_answer.md), and then shown with FreeRADIUS.

**Symptom.** A session that began during an outage had the settings of the new answer, and all of its records the former `Class` or none.

**Cause.** `Class` was copied when the session was created. The wait for the answer began only when its Start was due.

**Fix.** `Class` is copied again and stored before a Start that has waited is sent for the first time. Marking it as pending would instead
write each waiting session to the ledger every second of the outage.

**Cost.** One ledger read per batch of such Starts, and a write for each changed `Class`.

**Limits.** A server may derive a session's identity from `Class`. So it stays if the Start may have been sent: as a probe, before the first
timeout, or by an earlier leader. It also stays if the new answer has no `Class`, as a rejection has none.

**Tests.** `AccountingTest.TakesTheClassOfTheAnswerAfterAnOutageOnlyIfTheStartIsUnsent` and `tests/faults/radius/radius_outage_keeps_former_class.py`.
