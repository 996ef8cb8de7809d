# A re-added subscriber got its settings after a minute

**Found by** a model that wrote none of the code.

**Symptom.** With `Simultaneous-Use := 1` and no fault, a connected subscriber was removed and added again. Its rate plan came
after 60 s instead of 2 s.

**Cause.** Since the fix of
[readded_subscriber_is_suspended_by_own_session.md](readded_subscriber_is_suspended_by_own_session.md), the rejection is ignored
and the request is repeated after a minute. The Stop caused a new request only for the removed identifier.

**Fix.** A Stop also counts for the latest subscriber with that name.

**Cost.** An index of the subscribers by name, in memory.

**Tests.** `AccountingTest.AsksAboutAReaddedSubscriberAfterTheStopOfTheRemovedOne` and
`tests/faults/radius/readded_subscriber_lacks_rate_plan.py readded_subscriber_gets_late_answer`.
