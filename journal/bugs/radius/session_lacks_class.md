# A session had no Class

Found by a model that wrote none of the code.

**Symptom.** No record of a session that began before the subscriber's first answer had `Class`.

**Cause.** `Class` was copied once, when the session was created.

**Fix.** The session is recorded at once, but its Start waits up to 20 s for the first answer. After that it is reported
without `Class`, so that an outage of authorization does not stop billing.

**Tests.** `AccountingTest.DelaysTheStartUntilTheFirstAnswer` and `tests/faults/radius/session_lacks_class.py`.
