# A delay floor for BBR

Measured on real processes with `bench/bonding.py --cases bbr bbr-4 --directions down --seeds 1`, one run each, on a busy
machine. The three fast channels (10, 25 and 40 ms) have a ceiling of 68.8 Mbit/s.

## Problem

BBR limits its window to twice the rate times the minimum round trip. It sees 20 ms when only the fastest channel is in use,
and 55 ms with all three, so it cannot fill them.

## Options

Packets of a TCP flow that has been heavy for 7 s stay queued for a minimum time. BBR renews its minimum after 10 s and then
finds the higher value.

| Floor, as a multiple of the 30 ms skew | One flow, Mbit/s | Four flows |
|---|---|---|
| None | 59.8 | 63.4 |
| 0.5 | 66.1 | 66.2 |
| 0.75 | 66.1 | 66.2 |
| 1 | 65.9 | 66.1 |
| 8, meant to fill the satellite too | 53.4 | 52.3 |

## Choice

Half the skew, the smallest value tried. It does not affect short transfers, other flows, or a CUBIC flow with a standing
queue. The floor of 240 ms was worse than none within a 60 s run, for the reason below.

## The satellite

All figures from here on are from real processes on 8-core virtual machines, one run each: Mbit/s in seconds 30 to 60.

Late binding uses the satellite only for packets that wait for its lead time, 360 ms. BBR's window covers that only if its
minimum round trip is about 200 ms, and that minimum rises only when it expires, 10 s after the previous pause (PROBE_RTT).
The wrong guess had been that a large floor is bad in itself. What matters is when it starts: until the expiry, the window is
sized for 35 ms, and after ten round trips of that BBR has forgotten its rate.

First, with a fixed onset and no detection, for one flow:

| Onset after the flow's start | Floor, then the floor from 13 s, ms | Mbit/s | Dip |
|---|---|---|---|
| 8 s | 150, 150 | 64.2 | Back at 65 after 14 s; the satellite is never used |
| 8 s | 200, 200 | 64.4 | The same |
| 8 s | 400, 400 | 82.1 | 4 s at 10 Mbit/s |
| 9.4 s | 400, 200 | 82.7 | About 2.5 s |
| 9.4 s | 400, 280 | 83.2 | About 2.5 s |

The plateau is 91. What remains is BBR's pause, which costs two round trips in every ten seconds.

A fixed onset would also hit CUBIC, whose window needs some 15 s to cover the floor, and it misses a connection that is
older than its transfer. So the first pause identifies BBR and gives the phase, and the floor rises 300 ms before the second.
That worked in 48 of 48 runs, with a dip of 2 s, and delays the gain by 10 s.

| Floor as a share of the lead time: start, fall per second, end | One flow, down and up | Four flows |
|---|---|---|
| 1.05, 0.003, 0.55 | 82.6, 82.8 | 83.4, 83.9 |
| 1.4, 0.003, 0.55 | 80.4, 80.3 | 83.1, 81.4 |
| 1.15, 0.02, 0.6 | 83.9, 83.9 | 85.8, 84.2 |
| 1.3, 0.035, 0.6 | 84.4, 86.5 | 83.2, 85.1 |
| 1.3, 0.02, 0.6 | 85.8, 86.2 | 86.1, 87.1 |
| 1.3, 0.02, 0.62: the choice, on six new seeds | 85.2 to 87.7 | 85.2 to 88.3 |

A falling floor gives BBR new minima, which postpone its pauses. The hope was to avoid all of them, but it skips only one:
once the channels are full, BBR's own standing queue hides the floor.

## Costs

- The flow's round trip rises from 55 to about 400 ms, as CUBIC's does. A ping beside it stays at 69 ms.
- The dip is repaid about 15 s later, so transfers that end in between are up to 2 s slower.
- Linux's default send buffer of 4 MB cannot fill 400 ms. Such a flow, or one with its own rate limit, gains nothing, so the
  floor returns unless the load rises. That rule has unit tests only.
- On 100 random sets, BBR's median was 78% of the ceiling, and 10 runs were below 95% of their best channel, at worst 27%.
  Those have most of their capacity on slow channels: 12 Mbit/s for 20 s, then a quarter more every 3 s. BBR's pacing gain
  bounds that growth. Only a floor from the handshake on would let its startup find the rate, and that would give every TCP
  connection the satellite's delay.
- About half of those runs rose 10 s late. In the one that was traced, the load was below 75% of the fast channels' noisy
  capacity. The threshold is now 60%; the sets were not measured again.

## Random sets

The explanation above, that BBR's growth is the limit, was mostly wrong. A model of BBR in virtual time (`lab/link_pair/bbr_flow.cpp`)
reproduced both real results: 86.5 Mbit/s on the skewed site, and 9 of 50 sets of seed 11 below 95%, at worst 24%. Printing its true
pauses beside the detected ones showed that the floor did not rise at all in most sets:

- A cellular channel that halves its rate looked like a pause, and spoiled the period of 10 s.
- One packet on a slow channel in the last second cancelled the rise.
- The second that holds the pause could be below the threshold for a heavy flow, which erased the state.
- On 2 Mbit/s, four packets per round trip are no pause at all.

Simulated, 50 sets downstream. Seeds 11 and 21 were used for tuning. Single sets vary by about ten points with any change.

| State | Seed | Median share of the ceiling | Sets below 95% of the best channel | Worst |
|---|---|---|---|---|
| Before | 11 | 66% | 9 | 24% |
| A pause needs an empty queue and at most four packets per round trip; the three cancellations are gone; the floor follows the nearest channel with room; it may rise at 10 s. Not measured apart. | 11 | 85% | 1 | 85% |
| It falls only slowly, keeps new minima away before the rise, and returns if no pause follows | 11 | 86% | 1 | 88% |
| The rise at 10 s needs a mean window under 200 packets: the choice | 11 | 85% | 2 | 87% |
| Before | 21 | 74% | 10 | 3% |
| The choice | 21 | 87% | 6 | 45% |
| Before | 22, unseen | 73% | 10 | 6% |
| The choice | 22, unseen | 82% | 3 | 29% |

On real processes (a busy machine, one run each), the sets 4, 5, 15, 26, 43 and 47 of seed 11 then got 109, 111, 169, 130, 153 and
182% of their best channel. The model is more pessimistic than the kernel there. The three sets of seed 22 that fail in the model
also fail on real processes, with 67, 61 and 50%.

**The rise at 10 s** has no pause as evidence. The first rule used the lowest backlog of a second, and took CUBIC for BBR in 22 of 50
sets, which cost each 2.5 s. With the mean backlog, and the round trip of the slowest fast channel, none of those 50 qualified.

Tried and dropped:

- *Keeping BBR in its probe phase.* That phase ends when 1.25 times the lowest round trip's worth is in flight, but BBR paces at
  1.2375. If the round trip stays within about 1% and eight packets of its minimum, the phase never ends, and growth is five times
  as fast. Preloading every packet, to keep the fast channel empty, did start it: 3 to 7.4 Mbit/s in 2.6 s. One repair ends it, and
  nine hard sets moved from 45, 63, 60, 63, 91, 87, 87, 140 and 111% to 43, 85, 96, 48, 91, 105, 101, 125 and 67%.
- *Starting a farther slow channel only when the queue covers the nearer ones.* The mean share went from 82.4 to 82.5% with BBR,
  and from 91.2 to 91.3% with CUBIC, for 7 ms more at a call's p99.

What remains is the growth after all, where one slow channel has over ten times the capacity of the fast ones: 35 round trips per
factor of e. In some of those sets, the ACKs also fill the fast channel's narrow uplink; thinning them was not built. The target of 95%
is therefore missed for BBR in 11 of these 150 sets. Meeting it needs the satellite's delay from the handshake on, for every connection.

## Steps instead of recognition

The recognition above (last in 5467e84) fitted one version of BBR. Any BBR covers twice its lowest round trip and forgets it in 10 s, so the
floor now rises by 80% at that interval. Simulated mean share of the ceiling in seconds 30 to 60, down and up, on 30 sets of seed 1:

| Floor | Share |
|---|---|
| None | 72, 78% |
| Steps, minus the skew of the channels in use | 73, 79% |
| Steps | 80, 84% |
| Steps, the first of up to 300 packets (the choice has 400) | 81, 86% |
| Recognition | 85, 91% |

On the unseen seed 77 the choice has 85 and 88%, and recognition 86 and 88%. Real BBR on four equal channels gets 79 Mbit/s, against 76 to 86.
The cost is on mostly geostationary sets: 26 Mbit/s of DSL beside 44 of satellite reach 36% in that period, against 90%. From a round trip of 20 ms,
the lead time is five steps away, and a larger step collapses BBR's window. That is also the likely reason for the 1.37 times as long in the real matrix.
QUIC gets no floor, which had lowered ngtcp2 to 52 Mbit/s where its fibre alone gave 68.
