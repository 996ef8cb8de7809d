# A re-added subscriber's Start preceded the removed one's Stop

**Found by** a model that wrote none of the code.

**Symptom.** With a session limit, a subscriber was removed and added again while only accounting was silent. Accounting
returned after a minute, as the new Start arrived. The site had no rate plan.

**Cause.** `Accountant::defer_start()` counts an accounting outage toward `predecessor_timeout`, and then sends the Start as a
probe. The server counts that session, and rejects the request that follows the Stop.

**Fix.** While the new subscriber has no answer, the wait counts only after a server has answered another record, and only while the
removed subscriber's request is pending. So neither an outage nor the backlog after it counts.

**Cost.** A server that ignores only that Stop looks like an outage until another record is due. Such a Start is then up to
`interim_interval_s` later. In a group without another session, it waits in the ledger until the Stop or the Access-Request is
answered, and `status` reports the server. If a server answers another record, ignores the Stop and then fails, the Start still goes once.
[A later fix](ignored_record_blocks_other_starts.md) bounds the wait.

**Tests.** `AccountingTest.AReaddedSubscriberWithoutAnAnswerSendsNoStartDuringAnOutage`,
`AccountingTest.AResponseToAnotherRecordStartsTheTimeoutOfAReaddedSubscriberWithoutAnAnswer` and
`tests/faults/radius/readded_start_precedes_stop_after_outage.py`.
