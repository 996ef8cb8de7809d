# Rejections by Simultaneous-Use ended a suspension and hid changed settings

Found by a model that wrote none of the code.

**Symptom.** With `Simultaneous-Use := 1`, RADIUS undid `subscriber suspend` after a minute. A changed rate was never applied, not even after a Disconnect.

**Cause.** A rejection of a suspended subscriber was stored without confirmation, so the next acceptance was a change. The server accepts
only between a Stop and the next Start, which were sent together.

**Fix.** Only a stored rejection makes the confirmation unnecessary. "Already logged in" is ignored for a suspended subscriber, and
while a Stop is unacknowledged, so an outage of accounting suspends nobody. After such a rejection, the Stop triggers an Access-Request,
and the next Start waits up to 5 s for the answer.

**Still open.** During a session the server sends no settings. A false Stop before each periodic request would split the sessions, and
`Port-Limit` is the server's to set. The guide has a policy that leaves the check out for this NAS.

**Tests.** `AuthorizationTest.NeitherOneRejectionNorTheSessionLimitEndsAnOperatorsSuspension`,
`AuthorizationTest.WaitsForTheStopOfASessionAtItsLimitAndThenAsksAgain`, `AccountingTest.AStartWaitsForAnAnswerAfterTheStopOfASessionAtItsLimit`,
and in `tests/faults/`: `single_rejection_resumes_suspended_subscriber.py`, `session_limit_hides_changed_answer.py`, and
`session_limit_hides_periodic_answer.py`, which is expected to fail without that policy. Another tester showed the suspension of an offline
site in an outage of accounting with `accounting_outage_suspends_offline_subscriber.py`, which passes since this fix.
