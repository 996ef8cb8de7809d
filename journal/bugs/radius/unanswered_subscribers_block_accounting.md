# Unanswered records blocked the accounting of other subscribers

Found by a model that wrote none of the code.

**Symptom.** While a server ignored 64 subscribers, another subscriber's Stop was never sent.

**Cause.** The client abandons a batch if its first 64 requests are unanswered, and the batch was repeated in the same
order.

**Fix.** Unanswered records are queued behind the others, in random order. Other records still wait for the batches
before them, at least 6 s each. [Independent requests](radius_requests_block_each_other.md) have since replaced both.

**Tests.** `AccountingTest.SendsTheRequestBehindAnUnansweredOne` and
`tests/faults/radius/unanswered_subscribers_block_accounting.py`.
