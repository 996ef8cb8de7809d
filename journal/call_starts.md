# A call that starts beside transfers

"Simulated" is `link_bench calls`. "Real" is `bench/matrix.py` on real processes.

## Problem

All simulated calls met their p99, and only 37 of 80 real ones ([parity_beside_calls.md](parity_beside_calls.md)). The guess was the crowded machine. But the simulation started the call 0.7 s before
its load, and the real case starts both together and lasts 15 s, so five frames decide its p99. With the real order and duration, the simulation met 39 of 54, and 8 of 18 beside 20 CUBIC flows (seed 5101).

## Causes

| Cause | Rule | Simulated |
|---|---|---|
| A call needs 240 ms to prove steady, and waits for the slowest near channel meanwhile. | Beside a backlog, a young candidate counts as real-time from its third packet, for as long as its packets are under 70 ms apart. | With the next rule, 48 of 54 |
| The first rise of the rate overflowed a fibre's buffer of 30 ms. That counted as random loss, and kept the call on a DSL line for over 10 s, with 36% of the fibre's goodput. | Losses in the queue that ends a fast rise are not random. | That set's three calls: from 34 to 38 ms of excess to under 30 |
| Packets that were numbered ahead for a wide channel stayed with a thin one. | The numbered channels must carry the pending packets within 70 ms. | The first frames of one call: 500 to 168 ms |
| Parity began only after the first loss. | It runs until 2,048 datagrams have had none. | One spike of 100 ms fewer in two of three calls |
| [A channel kept numbering ahead](bugs/bonding/numbering_ahead_starves_head.md). | | One p99: 553 to 29 ms of excess |

With all rules, 139 of 140 simulated calls on the unseen seed 7304 meet the p99, and all have under 2% late frames.

On real processes, on six CPUs of a busy 32-vCPU AMD EPYC, 14 of the 16 field cases held in one run. BBR with a metered channel got 32.8 of the required 35 Mbit/s, and quic-go 1.52 of 1.8 times one channel.
Both senders are limited by their windows, and both cases failed in every run on that busy machine. `src/multilink` has 271 constants.

## Tried and dropped

- Counting no loss behind any queue missed the bursts of a full low-orbit link, so a game's duplication began later: 0.76% late packets against a limit of 0.7.
- Starting a geostationary channel only when the queue covers the nearer slow ones raised one CUBIC flow from 11 to 20% of the widest channel, and lowered 20 flows from 66 to 51%.
- Preloading the first packet of each of many flows beside a thin numbered line moved the goodput by -5 to +10 points.

## Still missed

A transfer that has begun before the call gets no hold. If the wide channel then becomes slow, its round trip doubles: BBR that was 100 ms old stayed at 9% of a low-orbit link for 15 s, and CUBIC at 11%.
Beside 20 transfers each way, a numbered uplink of 0.8 Mbit/s leaves 12 to 47% of the widest channel, probably because each ACK needs a binding.
