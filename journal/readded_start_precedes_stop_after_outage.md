# A re-added subscriber's Start preceded the removed one's Stop

**Found by** a model that wrote none of the code.

**Symptom.** With a session limit, a subscriber was removed and added again while only accounting was silent. Accounting
returned after a minute, as the new Start arrived. The site had no rate plan.

**Cause.** `Accountant::defer_start()` counts an accounting outage toward `predecessor_timeout`, and then sends the Start as a
probe. The server counts that session, and rejects the request that follows the Stop.

**Fix.** None yet. Count the wait only while accounting answers other records.

**Tests.** `tests/faults/readded_start_precedes_stop_after_outage.py`.
