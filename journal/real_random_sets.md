# Random channel sets on real processes

## Method

`link_bench export` writes its random sets as scenarios. Stalls and varying rates become traces of 30 s, so the lab needed no
new model. The best channel is measured in the same scenario with the other interfaces down, so that it meets the same trace.

| Seed | State | Labs per 8 cores | Median share of ceiling, down and up | Worst share of the best channel |
|---|---|---|---|---|
| 11 | Before the standing queue | 6 | 92%, 89% | 102% |
| 11 | With it | 8 | 88%, 88% | 80% |
| 12, unseen | With it | 4 | 94%, 94% | 67%, then 92%, then 104% |

The second row looked like a regression. The simulation of the same sets had improved from 93 to 94%, and the loss was in the
fastest sets and differed by machine, from 0 to 16 points. Eight labs probably overloaded the slower machines.

## What the outliers showed

Neither had appeared in the simulated sets. Sampling `ss` and `show bundle` each second in repeated runs found both.

- **A channel kept datagrams of 548 bytes**, in 1 of 38 runs of one set, for 102 instead of 176 Mbit/s. A burst of random losses
  looked like an MTU black hole. A full-size datagram that was still in flight then arrived, which left no size to probe, and
  only a probe's result raised the limit. Now any delivery does. The 80% above, 1 in 50 runs of its set, may be the same fault.
- **A 1.2 Mbit/s channel with a 2 s buffer blocked the stream for a second** at its first use. The timeout follows the measured
  delay, so it never expired. TCP retransmitted and stayed at a small window for 15 s. Now a queue on a channel with under a
  quarter of the faster ones' capacity counts as a stall.

| Queue that counts as a stall (simulated, 30 + 1.2 Mbit/s, first 15 s) | Longest delay of a call | Skipped packets | Share of ceiling |
|---|---|---|---|
| None | 835 ms | 22 | 86% |
| 150 ms | 324 ms | 0 | 92% |
| 80 ms | 252 ms | 0 | 92% |

Counting every such channel as slow was not built: one whose estimate had collapsed would never be measured again under BBR.

The final code, simulated on the unseen seed 13, has medians of 90% and 91%, and at least 103% of the best channel in all 100 runs.

## Failover and idle cost

With a channel black-holed under an upload, the gap between ping replies was 124 to 190 ms, and once 310 ms on a slow machine.
The light downstream allowed receipts to wait 60 ms, although they joined the upload every 10 ms anyway. With the 25 ms mode
while the peer sends densely, it is 117 to 154 ms, for no further datagram.

A channel that had just recovered from a failure counted as slow because of its penalty. If the other one then failed, the
queue waited 200 ms for it, for a simulated gap of 316 ms. Penalties no longer count in that comparison.

Keepalives every 550 ms would cost 1.05 GB a month on eight IPv6 channels (simulated). After 10 s without data they now
come every 700 ms, for 0.85 to 0.88 GB. Such a site notices a failed owner up to 150 ms later.
