# The delays of a subscriber's Starts added up

**Found by** a model that wrote none of the code.

**Symptom.** While two servers answered only accounting, one session per 20 s was reported. A site that connected more often
fell further behind.

**Cause.** Each Stop began a new wait for the answer, also if the next session had ended. The fix of
[server_failover_hides_answer.md](server_failover_hides_answer.md) had raised that wait to 20 s.

**Fix.** Once a Start is acknowledged while the answer is pending, sessions that have ended do not wait for that answer. An open
session still waits, because a session limit would hide its settings.

**Cost.** Those ended sessions keep the former `Class`, even if authorization returns a moment later.

**Tests.** `AccountingTest.StartDelaysDoNotAccumulateDuringAnAuthorizationOutage` and
`tests/faults/authorization_outage_accumulates_start_delays.py`.
