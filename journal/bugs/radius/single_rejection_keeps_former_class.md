# One wrong rejection left a session with the former Class

**Found by** a model that wrote none of the code.

**Symptom.** In an accounting outage, a session's first request was rejected and its second accepted. The session ran with the
new rate plan, ended, and was reported with the former `Class`.

**Cause.** `Authorizer::process_subscribers()` calls `record_answer()` for a rejection that it defers. `needs_answer()` is then
false, so `Accountant::copy_classes()` takes the stored `Class` as the session's own.

**Fix.** The request stays pending until the rejection is confirmed or an acceptance follows. So the Start also waits for that
while accounting answers.

**Cost.** The Start of a rejected subscriber is about 9 s later.

**Tests.** `AuthorizationTest.AStartWaitsForTheConfirmationOfARejection` and `tests/faults/radius/ended_session_has_wrong_class.py single_rejection_keeps_former_class`.
