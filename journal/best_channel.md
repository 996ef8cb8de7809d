# Never worse than the best channel alone

"Real" is one run of a field case on real processes, beside builds. "Before" is the range reported for 91e54e1. Each rule was measured
by its own case, but the first four were built together, and so were the next three.

| Case | Before | Rule | Real, after | Best channel alone |
|---|---|---|---|---|
| BBR on 5G and DSL | 36 to 67 Mbit/s | The dominant channel goes first | 145, 146 | 140 |
| A call beside 20 uploads | 21 to 23% loss, p50 900 ms | Calls first, up to two thirds | 0%, 54 to 61 ms | 0.1%, 195 ms |
| A call inside OpenVPN | p99 700 ms | No late binding and a short queue for such a tunnel | 88 ms, at 65 Mbit/s | 110 ms, at 23 |
| A call on fibre and lossy LTE | p99 91 to 105 ms | A channel that adds little is slow beside a call | 27, 32 ms | 35 to 37 |
| QUIC on four lossy channels | 20 to 23 Mbit/s | The agent spreads a released backlog | 48 | 23 |
| A call while 20 uploads start | Up to 1,371 ms | A first window | 284 ms | 211 |
| A policed channel | p99 98 to 172 ms | Test the loss for a policer | 46, 73 ms; 0.7 and 1.2% dropped | 11 |

## A steady delay

The first idea was to hold a young flow's packets for the skew. That adds the hold to the wide channel's own delay as soon as that
channel is used. Sending on the wide channel first needs no timer: what overflows to the faster line waits for it at the receiver.

A new bundle knows no capacities. Measuring them at the join was rejected on paper. With 8 ms of jitter, a train must last about 30 ms
to tell 150 Mbit/s from 20, which is 9 GB for a storm of 30,000 sites. So an unknown channel within 28 ms is presumed wide until it has been
full. The cost is real: a transfer of 100 KB on DSL alone has three round trips of 16 ms, and now has them at 37.

A geostationary channel is never presumed or preferred, since every connection would get its delay. The code that recognizes BBR's pauses
therefore stays. In the model, a set of 110 Mbit/s at 225 ms and 6 at 16 ms still gives BBR 15% of its best channel.

## The first window

| Attempt | Longest delay of the call, simulated, on 0.5 + 0.5 Mbit/s |
|---|---|
| 11 packets, growing with all bytes that ever arrived | 681 and 767 ms. The call's own packets had opened the window. |
| The same, with no timeout while receipts arrive, and the first measurement taken whole | 608 and 672 ms |
| 7 packets, growing with the best round trip | Under 500 ms |

Restarting the whole timeout at each receipt delayed the detection of a failed satellite by a round trip, and an orphan by 0.3 s. The
restart is now 80 ms.

## The policer

| Attempt | Real: dropped, call p99 |
|---|---|
| Three lossy intervals in a row while the controller holds back data | 12.3%, 144 ms. The scheduler moves load off a lossy channel, so its intervals are neither consecutive nor limited. |
| The rate between two losses, at both of which the bucket is empty | 19.3%, 136 ms. nftables' bucket holds a whole second, so the capacity had risen to four times the policer's rate, which was then taken for a light load. Stalls also ended each series. |
| Heavy loss counts at any rate, and a stall ends no series | 1.2 to 1.9%, 70 to 96 ms. Each end of the limit overshot by half. |
| The limit doubles in 2 s after its end | 0.7 and 1.2%, 46 and 73 ms |

## Side effects found

- Sampling unused channels made the peer send a receipt on a slower channel, which the timeouts did not expect. Receipts now alternate
  only between channels that carry data.
- A channel whose rate fell to a ninth never timed out, because its timeout followed its delay: a call's p99 was 556 ms in `link_bench
  unusual`. Any channel that the others can replace now stalls at a queue of 100 ms, which gives 146 ms.
- A port that works in one direction was first kept for 3 s, which left a blocked port too late. It is 2 s.

## Costs found afterwards

**The first megabyte.** On four equal channels at 10 to 310 ms, six real runs each gave 0.36 to 0.40 s at 91e54e1 and 0.38 to 0.51 s now. The
first window was the wrong guess: 7 packets gave 0.42 to 0.49 s, 11 packets 0.38 to 0.48, four times the growth 0.40 to 0.52, and no limit
0.41 to 0.61. What remains is the presumption that an unknown channel is wide, which was not isolated by a run of its own. It stays, because
a wrong guess the other way costs BBR over half of its rate.

**False policers.** In 144 simulated recoveries of a low-orbit channel, two bursts of random losses within a second were taken for a policer 37 times,
and three of those held the channel at a third of its rate or less for 4 s. A series now needs four lossy intervals. The real policer then drops 1.0 and 1.4%.

`AChannelRegainsItsRateAfterEveryCollapseOfADay` still fails 3 of its 288 rounds at full size. One reaches 30 Mbit/s of the required 32. In two the
channel is still down after 9 s. The likely cause is that the emulator counts a burst of losses in datagrams, and a failed channel sends one probe in 2 s.

## The matrix, and three rules instead of the modes

`bench/matrix.py` judges real programs, and `link_bench random` the same sets against a bare channel. A bundle of one channel, the earlier
reference, repairs losses and had hidden how low a call's delay is where loss keeps CUBIC from filling the channel.

| Before | Now |
|---|---|
| Two dominance ratios, a presumption and a minimum share for the head | One score: capacity, halved per 55 ms |
| Variable, covered and small channels beside a call | One measured peak delay, and small channels |
| Recognition of the pauses of BBR version 1 | Steps of 10 s ([bbr_delay_floor.md](bbr_delay_floor.md)) |

Simulated on the unseen seed 77 (`--duration-s 30 --warm-up-s 3`), down and up, with all changes together:

| | Before | Now |
|---|---|---|
| CUBIC, mean share | 83.8, 93.6% | 84.9, 93.6% |
| BBR beside a call | 72.1, 82.7% | 76.2, 85.0% |
| Calls over their limit, of 120 | 21 | 33 |

So the call rule is simpler but worse on that seed. On seed 1, which was used for tuning, 28 misses became 25. A budget of 35 ms removed three
of 16 misses, but one of 48 already kept real BBR and QUIC off the 25 ms channel of four equal ones (QUIC: 19.5 Mbit/s, against 44).

Tried and dropped:

- Using a slower channel only while the load exceeds the faster ones' capacity changed no mean by more than three points.
- Always waiting for a payload in flight instead of sending it again: CUBIC fell from 83 to 78%.
- Late binding on the dominant channel from a transfer's second second: four fewer missed calls, but BBR fell from 86 to 28% on fibre and 5G.
- A gentler delivery pacer. QUIC stayed near 40 Mbit/s with loss, even in runs without a socket overflow.

Faults found on the way:

- When the head moved to a narrow channel, 1.3 MB that had been left to the wide one stayed behind the search for payloads: 16% of the
  ceiling, and 68% once the search restarts.
- MTU probes and the first growth made the first flight 19 KB. At 11.5 KB, a call on 0.8 + 0.6 Mbit/s waits 268 to 466 ms instead of 347 to 717.
  On 2 x 0.5 Mbit/s with buffers of 100 ms it still waits up to 689 ms (simulated).
- After a policer's first heavy loss the load moved away, and no series completed for 6 s. One heavy loss now sets a limit, for 2 s.
- A burst of losses outlasted probes that were 2 s apart. With 500 ms while the link is saturated, the day of collapses passes.

**QUIC** reached 43 to 64 Mbit/s on `one_site.toml`, and 37 to 42 with loss, during this work. Sources derived from ngtcp2 limit CUBIC's window to 2.89 times the rate times
the lowest round trip of the whole connection, and Debian's 0.12 behaves like that: 58 ms here. The 310 ms channel is out of reach unless every handshake
takes 130 ms, and the other three carry 68 Mbit/s. Starting on the 40 ms channel gave 55 and 60 with loss, but small objects would pay that delay.

**The first megabyte** did not recover when the presumption stopped applying to these channels: 0.38 to 0.55 s. That guess was wrong too.
