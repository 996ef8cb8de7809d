# With a session limit, a RADIUS outage hid an answer for a whole session

**Found by** a model that wrote none of the code.

**Symptom.** With `Simultaneous-Use := 1`, sessions that began during an outage kept their former rate plan. New subscribers had none.

**Cause.** When the server returned, the Start arrived before the repeated Access-Request, which then got "already logged in". A Start
waited only after a Stop, and a request did not count as pending between its attempts.

**Fix.** A request is pending from the change of the session until its answer. While accounting is unanswered, the Start of such a
subscriber waits for that answer. When accounting returns, it waits up to 5 s more. One waiting Start goes every 30 s as a probe, right
after an Access-Request has failed, so that accounting resumes without authorization.

**Cost.** If only accounting returns from an outage, these Starts are up to about 45 s later.

**Still open.** A Start still goes first if authorization alone fails for longer than the Start waits. So can the probe, and a Start that
is sent before the first timeout. Waiting without a limit would stop billing, and a Stop for another request would break the session.

**Tests.** `AccountingTest.AStartFollowsThePendingAnswerAfterAnOutage`, `AuthorizationTest.AStopDelaysTheStart*`, and in `tests/faults/`
`radius_outage_hides_changed_answer.py` and `radius_outage_leaves_new_subscriber_without_answer.py`. `authorization_outage_hides_answer.py`
shows the open case.
