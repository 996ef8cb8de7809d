# A rate plan put traffic on a metered channel

**Found by** a model that wrote none of the code.

**Symptom.** A site exceeded its plan of 8 Mbit/s on a normal channel of 12 Mbit/s. A slow metered channel carried 29% of the bytes.

**Cause.** The scheduler took the backlog of the rate limit for a sign that the normal channel was full, and preloaded it.

**Fix.** For 100 ms after the rate limit has held a packet, the metered channels carry only the part of the plan that exceeds the others'
estimated capacity. If that estimate is too high, the limit stops holding packets, and the restriction ends.

In the link simulator, with a normal channel of 12 Mbit/s and a metered one that is 90 ms slower, the metered one carried these Mbit/s downstream:

| Plan | Before | Only a pause of 10 or 100 ms after each held packet | The fix |
|---|---|---|---|
| 10 | 6.6 | 0 | 0 |
| 14 | 12.8 | 6.4 | 4.7 |
| 20 | 18.0 | 11.4 | 10.2 |

The pause alone also cost up to 5% of the plan's rate on a geostationary channel.

**Cost and limits.** The fix cost up to 1% of the plan's rate. A plan that needs a slow metered channel still puts up to about 2 Mbit/s more on it
than necessary in these cases, because the estimate has a margin and falls while the normal channel is not full.

**Tests.** `FieldReportTest.AMeteredChannelCarriesOnlyThePartOfARatePlanThatExceedsTheOthers`; `tests/faults/bonding/rate_plan_sends_on_metered_channel.py`.
