# When many sites redialed, Starts overtook their Access-Requests

**Found by** a model that wrote none of the code, as a lead.

**Symptom.** 1,500 sites redialed, and the server took 1.8 s for each Access-Request. 624 sessions had the former `Class`.

**Cause.** A Start's timeout of 20 s also ran while its Access-Request waited in the service for room in a batch.

**Fix.** Each response to an Access-Request restarts the timeouts of the Starts whose request is due and unsent. If no server
answers, they expire as before.

**Cost.** A Start is as late as the queue of Access-Requests is long.

**Tests.** `AuthorizationTest.AStartWaitsForAPostponedAccessRequestWhileAServerAnswersOthers` and
`tests/faults/radius/starts_overtake_answers_in_redial_wave.py`.
