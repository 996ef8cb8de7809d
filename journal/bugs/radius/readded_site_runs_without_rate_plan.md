# A re-added site ran without its rate plan

**Found by** a model that wrote none of the code.

**Symptom.** With `Simultaneous-Use := 1` and no fault, a re-added subscriber whose site connected at once had no rate plan for
23 s.

**Cause.** Its first request preceded the removed subscriber's Stop and was rejected. Nothing asked again until the Start had
waited 20 s for `Class`.

**Fix.** That of [readded_subscriber_gets_late_answer.md](readded_subscriber_gets_late_answer.md).

**Cost.** None beyond that fix.

**Tests.** `AccountingTest.AsksAboutAReaddedSubscriberAfterTheStopOfTheRemovedOne` and
`tests/faults/radius/readded_subscriber_lacks_rate_plan.py readded_site_runs_without_rate_plan`.
