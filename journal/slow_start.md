# TCP's slow start on unmeasured channels

## Problem

The first 1 MB upload after a join took 0.41 to 0.47 s. On lines of 65 and 12 Mbit/s, CUBIC was below 85% of the ceiling
between seconds 5 and 10 for some start times, and the test's warm-up had been raised to 15 s.

Both have one cause. A new channel paced at 9.6 Mbit/s and grew more slowly than slow start. HyStart took that delay for
saturation and ended at about 170 packets, and CUBIC then needs 8 s to reach the 340 that both lines hold. Until then the second
line can even do harm, because it raises the round trip of a flow that is limited by its window. The fast line alone has 84.4%.

## Options

Simulated share of the ceiling in seconds 5 to 10, over 16 start times and directions. The result is chaotic, so the range counts.

| Change | Range, % |
|---|---|
| None | 80 to 88 |
| The second line starts at 0.75 of the skew instead of 0.5, and stops at 0.1 | 85 to 90 |
| Rate samples of 8 ms instead of 17 | 78 to 95 |
| A startup gain of up to 5 on short paths | 84 to 95 |
| At least 40 Mbit/s while a flow is in slow start | 85 to 95 |
| That, and the thresholds of the second row: the choice | 84 to 95, of which 15 are at least 88 |

First 1 MB on real processes, 12 to 18 runs each, in seconds:

| Change | CUBIC up: mean, worst | BBR up |
|---|---|---|
| None | 0.43, 0.46 | 0.38, 0.42 |
| A startup gain of up to 5 | 0.39, 0.46 | 0.40, 0.44 |
| At least 24 Mbit/s | 0.37, 0.41 | 0.36, 0.39 |
| At least 40 Mbit/s | 0.35, 0.37 | 0.38, 0.40 |
| At least 64 Mbit/s | 0.36, 0.37 | 0.40, 0.40 |
| 40 Mbit/s and the thresholds | 0.36, 0.40 | 0.37, 0.39 |

Too high a rate hides the backlog in the first channel's buffer, so the others start late.

The minimum rate first applied to all traffic. Open-loop UDP then overflowed narrow uplinks: its upstream p99 rose from 98 to
335 ms, and a test lost packets. It now applies only to the first 1,000 packets of a TCP or QUIC flow, whose own window bounds
the overshoot.

## Long paths

On two geostationary channels, the gain of 2.5 lasted for 640 ms before any feedback, overflowed the buffers, and the repairs
missed the gap timeout. Above 450 ms of feedback delay, the gain now applies for one pulse of 100 ms per round trip. In three
simulated runs with open-loop load from the join, the delivered share rose from 97.0, 98.7 and 97.7% to 99.997, 99.3 and
99.998%. In the second, all of the remainder was dropped in the queue, before it had a sequence number.
