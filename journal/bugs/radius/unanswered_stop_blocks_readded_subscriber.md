# One unanswered record blocked the accounting of a re-added subscriber

**Found by** a model that wrote none of the code.

**Symptom.** A server ignored the Stop of a removed subscriber. A new subscriber with that name had service and no accounting
record.

**Cause.** The fix of [readded_subscriber_is_suspended_by_own_session.md](readded_subscriber_is_suspended_by_own_session.md) let
a Start wait for the removed subscriber's records without a timeout.

**Fix.** The wait ends after 30 s, and later Starts do not repeat it. A Start that gets no response waits again, so it is a
probe during an outage. Time in which the Start waits for an answer does not count, so the Stop still goes first after a long
outage of both services.

**Cost.** Up to 30 s, in addition to the waits for an answer. If accounting returns while the probe is pending, the Start can
precede the Stop. With a session limit, that session then has no settings, as in the known issue
`authorization_outage_hides_answer`. [A later fix](readded_start_precedes_stop_after_outage.md) removes that probe.

**Tests.** `AccountingTest.AnUnansweredStopOfARemovedSubscriberDelaysOnlyOneStartUntilATimeout`,
`AccountingTest.AStartFollowsTheStopOfARemovedSubscriberAfterALongOutage` and
`tests/faults/radius/unanswered_stop_blocks_readded_subscriber.py`.
