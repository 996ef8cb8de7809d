# A re-added subscriber's session had no Class after an outage

**Found by** a model that wrote none of the code.

**Symptom.** A subscriber was removed and added again while the server was silent for 90 s. The new session was reported without
`Class`.

**Cause.** After `predecessor_timeout`, `Accountant::defer_start()` releases the Start as a probe. `start_request()` clears
`is_start_unsent`, so the session never takes the `Class` of the answer.

**Fix and cost.** Those of [readded_start_precedes_stop_after_outage.md](readded_start_precedes_stop_after_outage.md).

**Tests.** `AccountingTest.AReaddedSubscriberWithoutAnAnswerSendsNoStartDuringAnOutage` and
`tests/faults/radius/readded_session_lacks_class_after_outage.py`.
