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
