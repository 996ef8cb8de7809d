# A modified agent received five times its plan, unbilled

**Found by** a model that wrote none of the code. A scripted site with a plan of 1 Mbit/s read 15 MB from the payloads on a channel that it
reported as slow, and was billed 2.9 MB.

**Cause.** A packet is billed and charged to the plan when it gets its sequence number. Late binding sends it earlier, and the queue may then drop it.

**Fix.** With a plan, `PreloadBudget` stops the preloading while the queue exceeds 3 s of the plan, and for 3 s afterwards, because such a queue
will drop packets. Preloaded packets that are dropped anyway, or discarded with a term, may take 1/32 of the plan. The budget passes from term
to term and from session to session at one owner, and starts empty after a stall move. Billing at the preload would have billed honest sites
for packets that they never get, and charging the drops to the plan would have stopped their calls for seconds.

**Cost.** Under an unresponsive flood above its plan, a site does not use its slow channels. A modified agent keeps 3% of its plan and a burst of
6 s, or of 3 s after a stall move. A subscriber without a plan has no budget, so `down_bytes` can still omit what a modified agent reads
from dropped payloads; `queue_dropped_packets` includes them.

**Tests.** `PreloadBudgetTest`, `PreloadCancellationTest`, `tests/faults/payloads_escape_bill_and_rate_plan.py`.
