# A modified agent received five times its plan, unbilled

**Found by** a model that wrote none of the code. A scripted site with a plan of 1 Mbit/s read 15 MB from the payloads on a channel that it
reported as slow, and was billed 2.9 MB.

**Cause.** A packet is billed and charged to the plan when it gets its sequence number. Late binding sends it earlier, and the queue may then drop it.

**Fix.** With a plan, `PreloadBudget` stops the preloading while the queue exceeds 3 s of the plan, and for 3 s afterwards, because such a queue
will drop packets. Preloaded packets that are dropped anyway, or discarded with a term, may take 1/32 of the plan. The budget passes from term
to term and from session to session at one owner, and starts empty after a stall move. Billing at the preload would have billed honest sites
for packets that they never get, and charging the drops to the plan would have stopped their calls for seconds.

A second limit applies with or without a plan: such packets may take 8 MiB plus 1/32 of the bytes billed at this owner, and the 8 MiB are
absent after a stall move. Without it, a subscriber with no plan or a very high one could read any amount unbilled.

**Cost.** A modified agent keeps 3% of its bill and, per owner, 8 MiB and one receive window. With a plan it keeps at most 3% of the plan and a burst of
6 s, or of 3 s after a stall move. An honest site that has exceeded the second limit uses only its fast channels until they have carried 32 times
the excess. [The first version cost more](preload_budget_starves_honest_sites.md).

**Still open.** A scripted site without a plan that never advances its window read 13.4 MB and was billed 2.7 MB. The owner cannot tell it
from an honest site, whose receipts can be the same. Any rule therefore bills honest sites for packets that they never get, or leaves the dropped
payloads unbilled. Without the 8 MiB, one window would remain, and honest sites would lose their slow channels at their first drop. Encrypting
each payload with a key that only its binding carries would work, but a modified agent can claim to be an older one.
`tests/faults/counters/payloads_escape_bill_without_rate_plan.py` is expected to fail.

**Tests.** `PreloadBudgetTest`, `PreloadCancellationTest`, `tests/faults/counters/payloads_escape_bill_and_rate_plan.py`.
