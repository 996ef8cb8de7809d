# An ignored Stop blocks the Starts of other subscribers

**Found by** a model that wrote none of the code.

**Symptom.** The server ignored one subscriber's Stop, and authorization was silent. Another site's Start was not sent
in 90 s, although accounting would have answered it. Before 16f069ee it took 30 s. The guide allows this wait during an
outage of accounting, and gives it no bound.

**Cause.** `Accountant::handle_results()` calls `postpone_probe()` after each failed retry of the Stop, so no Start ever
goes as a probe.

**Suggested fix.** Bound the postponement, at least while the unanswered records are those of few subscribers.

**Test.** `tests/faults/ignored_record_blocks_other_starts.py`, which is expected to fail.
