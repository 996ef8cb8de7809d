# With a session limit, a new session had the previous Class

**Found by** a model that wrote none of the code, in the fix of [session_limit_rejections.md](session_limit_rejections.md).

**Symptom.** With `Simultaneous-Use := 1`, the session after a Disconnect had the new rate, and all of its records the former `Class`.

**Cause.** `Class` was copied when the session was created, which is before the Stop and the answer that follows it.

**Fix.** When that Stop is acknowledged, the next session's `Class` becomes pending, and is copied once the Start may be sent. The
authorizer now stores an answer before it permits the Start.

**Tests.** `AccountingTest.TakesTheClassOfTheAnswerForWhichTheStartHasWaited`, `tests/faults/radius/session_limit_keeps_former_class.py`.

**Cost.** Such a Start leaves up to 1 s later.
