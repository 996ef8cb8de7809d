# In a long outage, one session per 30 s lost its new Class

**Found by** a search for the cause of [readded_session_lacks_class_after_outage.md](readded_session_lacks_class_after_outage.md) elsewhere.

**Symptom.** A site connected during an outage of 60 s. Its session had the former `Class`.

**Cause.** A waiting Start went as a probe every 30 s, which makes its `Class` final, although other records probed the server already.

**Fix.** Each unanswered Stop or Interim-Update postpones that probe by 30 s.

**Cost.** If a server ignores one such record and gives no answer about another subscriber, that subscriber's Start waits in the
ledger until any record is answered. That takes up to `interim_interval_s`, or, without a further session, until its own answer.
[A later fix](ignored_record_blocks_other_starts.md) bounds that wait.

**Tests.** `AccountingTest.NoStartIsAProbeWhileAnotherRecordIsRetried` and `tests/faults/probe_start_loses_class_in_outage.py`.
