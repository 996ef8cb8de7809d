# With a session limit, a change of the leader hid an answer for a whole session

**Found by** a model that wrote none of the code.

**Symptom.** With `Simultaneous-Use := 1`, sessions that began while the RADIUS leader changed kept their former rate plan. This happened with
and without an outage of the server.

**Cause.** A new leader knew of no pending Access-Request, and its first batch could not tell which sessions had changed. So a Start could
arrive before the Access-Request, which then got "already logged in". The same held when authorization or accounting started over after a
ledger failure.

**Fix.** When either of them starts, every subscriber counts as pending until its next answer. A Start of such a subscriber makes its
Access-Request urgent, and waits for the answer.

**Cost.** If authorization does not answer, such a Start is 5 s later, or waits like any other while accounting is silent too. A subscriber
can get one more Access-Request.

**Tests.** `AccountingTest.AStartFollowsTheFirstAnswerOfANewLeader` and `AccountingTest.ANewLeader*`. The calls in `service.cpp` are covered
only by `new_leader_hides_answer.py` and `new_leader_in_outage_hides_answer.py` in `tests/faults/`.
