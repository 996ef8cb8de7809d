# Channels whose rate varies

## Problem

On the Starlink and LTE traces, real stackbond got 39 to 42 Mbit/s where kernel MPTCP got 43.5. Starlink's rate moves between
20 and 50 Mbit/s within 100 ms. The controller kept the queue under about 10 ms and emptied it in every drain, so the channel
idled whenever its rate rose. MPTCP fills the buffer and never idles. Saturating UDP reached only 93% of the ceiling, which
showed that the controller was at fault and not only CUBIC.

## A standing queue

The controller averages the relative difference between its capacity and each new sample. Above 4%, it keeps a queue in
proportion to that, refills it with a proportional gain, and drains it fully only every few seconds to renew its reference.
A constant channel behaves as before.

Simulated, one CUBIC flow and a call, mean of four offsets into the traces:

| Longest standing queue | Both traces, share of ceiling | Starlink alone | LTE alone | Call p50 / p99 on both, ms |
|---|---|---|---|---|
| 0 | 89.4% | 93.9% | 66% | 41 / 233 |
| 15 ms | 95.8% | 97.7% | 73% | 53 / 274 |
| 25 ms | 96.3% | 98.3% | 77% | 64 / 332 |
| 40 ms | 96.9% | 98.5% | 83% | 73 / 393 |

With 25 ms, a full drain every second gave 94.5% and one every 8 s gave 96.9%. The choice is 15 ms and 4 s. On real processes
it gained 1.7 to 3.8 Mbit/s in 25 of 26 pairs of runs (13 seeds, both directions). The other lost 5.5, which 26 repetitions
did not reproduce; the MTU fault in [real_random_sets.md](real_random_sets.md) is the likely cause.

Against MPTCP on the same six seeds and both directions, stackbond was ahead in all 12 pairs, by 0.2 to 3.8 Mbit/s.

Tried and dropped: draining also when the sender is not held back but the arrival rate is near the capacity. It lowered four
channels with 30 ms of jitter from 99.5 to 90.5%.

## Calls

Beside transfers in both directions on three DSL lines and LTE, a call had a p99 of 148 ms down and 174 ms up. On the DSL lines
alone it had 72. Each drop of the LTE rate holds the ordered stream. Late binding already solves that for satellites, so a
variable channel now counts as slow while a call needs it.

| Rule (simulated, mean of four seeds) | Call p99 down / up, ms | The same with a satellite | Goodput down |
|---|---|---|---|
| None, with the standing queue | 164 / 201 | 171 / 187 before the standing queue | 92% |
| Packets are marked EF | 74 / 62 | 89 / 62 | 93% |
| Unmarked, while the backlog reaches a slow channel | 94 / 157 | 80 / 61 | 92% |

The unmarked rule has a cost on DSL with a low-orbit satellite, whose stalls start it: 92% of the ceiling instead of 96%, for a
p99 of 95 instead of 112 ms.

Applying the rule to every sparse flow was not built. BBR and short transfers keep no backlog, so any ping would confine them
to the steady channels, such as 25 Mbit/s of DSL beside 100 of Starlink.
