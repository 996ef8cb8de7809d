# A Start waited for minutes after accounting returned

**Found by** a model that wrote none of the code, in the fix of [radius_outage_hides_changed_answer.md](radius_outage_hides_changed_answer.md).

**Symptom.** Accounting returned from an outage, and authorization did not. With 6,000 unanswered Access-Requests, the only site had no
Start within 120 s.

**Cause.** A waiting Start went as a probe only when its own subscriber's Access-Request failed. That retry waited behind all others, of
which a silent server gets about 32 per second.

**Fix.** Any failed Access-Request releases a probe once it is due. The waiting subscribers take turns, so one that the server ignores does
not block the others.

**Cost.** None beyond that of the earlier fix: one Start every 30 s can precede its answer.

**Tests.** `AuthorizationTest.AnyUnansweredRequestReleasesTheBlockedStartsInRotation` and
`tests/faults/radius/accounting_probe_waits_for_other_subscribers.py`.
