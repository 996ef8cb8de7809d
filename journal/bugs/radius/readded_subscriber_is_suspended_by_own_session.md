# A subscriber that was removed and added again was suspended by its own session

**Found by** a model that wrote none of the code.

**Symptom.** With `Simultaneous-Use := 1` and an outage of accounting, the new subscriber was suspended after about 9 s.

**Cause.** The server counts sessions by `User-Name`. The service looked for an unacknowledged Stop only under the new identifier.

**Fix.** It also reads the accounts of the removed subscribers with that name. The new Start waits for their queued records,
because it could otherwise precede the Stop and hide the answer.
[A later fix](unanswered_stop_blocks_readded_subscriber.md) limits that wait.

**Cost.** An index of the removed subscribers by name, in memory.

**Tests.** `AuthorizationTest.IgnoresTheSessionLimitUntilTheStopOfARemovedSubscriberWithTheSameName`,
`AccountingTest.AStartFollowsTheStopOfARemovedSubscriberWithTheSameName` and
`tests/faults/radius/readded_subscriber_is_suspended_by_own_session.py`.
