# The web page showed old or wrong figures as current

**Found by.** A tester with a browser, a model that wrote none of the code.

**Symptoms and fixes.** The page shows what the commands compute, so most fixes apply to both.

| Symptom | Cause | Fix |
|---|---|---|
| A repaired, idle channel "has slowed". | Only traffic that fills a channel renews its estimate. | The finding says that the estimate is from when the channel was last full. |
| A steady 93 Mbit/s showed as 115 now and then. | Downstream bytes arrive in checkpoints, 500 ms apart, and were divided by the sampling interval. | The divisor is the time between the checkpoints. |
| The history had a gap at each change of owner. | Each owner has its own series, and a rate needs two samples of one. | The previous owner's rate stands in until the next has one. |
| Upstream loss showed as 0%. | Only the downstream loss is measured at the owner. | The column says so. |
| A silent Prometheus blocked the page and `/metrics`. | History queries could take all threads. | They get four of the eight. |
| 0.3% loss was sometimes reported as 3%. | The congestion controller's short average was shown. | An average over 10 s. |
| "Capacity 0.0", a wrong sum for working channels, the first join as a change, an uncaught date error. | Unhandled cases. | Each is handled. |

**Tests.** `GroupActivity.*`, `ChannelRateMeter.*`, `Diagnosis.*`, `MonitoringTest.*` with a real browser and Prometheus, and
`tests/faults/status/silent_prometheus_blocks_web.py`.
