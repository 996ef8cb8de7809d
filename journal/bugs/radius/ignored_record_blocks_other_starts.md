# An ignored Stop blocked the Starts of other subscribers

**Found by** a model that wrote none of the code.

**Symptom.** A server ignored one subscriber's Stop while authorization was silent. Another site's Start was never sent.

**Cause.** Each retry of the Stop [postponed the probe](probe_start_loses_class_in_outage.md) again. The wait for
[a removed subscriber's Stop](readded_start_precedes_stop_after_outage.md) had no bound either if no other record was due.

**Fix.** Each subscriber with an unanswered Stop or Interim-Update adds 30 s to the wait for a probe, however often it is retried. The
more subscribers fail, the likelier an outage is. The wait for a removed subscriber ends after 20 minutes.

**Cost.** Only the Start itself distinguishes an ignored subscriber from an outage, and sending it makes its `Class` final. So in a real
outage with N such subscribers, one session per 30 s x (N + 1) keeps its former `Class`.

**Tests.** `AccountingTest.EachRetriedSubscriberPostponesAProbeByOneInterval`,
`AccountingTest.AReaddedSubscriberSendsItsStartAfterATimeoutIfNoOtherRecordIsDue` and `tests/faults/ignored_record_blocks_other_starts.py`.
`AccountingTest.NoStartIsAProbeWhileAnotherRecordIsRetried` required a wait of 100 s where that script permits 90 s, and now requires 59 s.
