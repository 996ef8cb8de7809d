# Real-time flows

"Simulated" is `link_bench calls` in virtual time: a call of up to 3 Mbit/s for 30 s, on the random sets that have a near channel without
stalls. Seed 1 was used for tuning and seed 77 was not. "Real" is the field cases on real processes, on five CPUs of a machine with a load
average above 100 and 5 to 30% of steal, so its tails are pessimistic.

## Problem

A call was a sparse flow of small packets, which ends near 1.3 Mbit/s. Video above that was a bulk flow, and got 1/41 of the bundle beside 40
downloads. Even a recognized call waited for the gaps of a low-orbit link, because channels were judged by their usual delay.

## Result

| Simulated, seed 77, 46 cases | Before | After |
|---|---|---|
| Under 2% late frames beside 20 CUBIC flows each way; one BBR; one CUBIC | 19; 37; 37 | 46; 46; 46 |
| p99 within 30 ms of the idle delay | 1; 3; 3 | 33; 35; 33 |
| Median excess of the p99, ms | 394; 108; 111 | 17; 17; 18 |
| Median goodput of the site, in percent of its widest channel | 168; 152; 148 | 161; 146; 146 |

| Real | Before, seed 1 | After, seeds 1 and 7 |
|---|---|---|
| Late frames beside 40 downloads | 89% | 0, 0% |
| p99 of a video call beside BBR, with a lossy low-orbit link | 100 ms | 28, 27 ms |
| p99 of a game's round trip, with gaps of 100 ms | 605 ms | 102, 103 ms |
| Late packets of a game on two lossy channels | 3.3% | 0.3, 0.3% |

`bench/matrix.py --cases call --seed 4242 --set-count 5 --duration-s 15` met the late frames in 18 of 20 real cases, and the p99 in 17. All misses were on one set of
214 Mbit/s while three labs shared the CPUs. Alone, that set met both in all four cases. With the agent of 0.3.0, the first two rows had 0% and 27 ms.

The three rules below were built together. Each case depends mainly on one: the first on the classifier, the next two on the numbered
channel, and the last on duplication. They were not switched off one by one.

**The p99 target is missed in a quarter of the simulated cases.** Most have DSL with a loss of 0.05% and a round trip of 36 ms or more as
their best channel, or an uplink of 1 Mbit/s. The likely cause of the first kind, by arithmetic: at 2,000 datagrams a second, a repair blocks the stream for 5% of
the time. Sending the transfers as payloads on that channel too, and repeating each binding, would remove it. That was not built.

## The classifier

A flow without TCP or a QUIC handshake has priority from its first packet. Waiting for evidence would cost a call that starts beside
downloads its first second, which is 5% of a call of 20 s. The priority is also the test: with an empty queue, a sender that wants more soon
exceeds 5 Mbit/s or 80% of the channels. Two samples of similar rate, after 240 ms, make the flow real-time.

Twenty greedy UDP flows that share 16 Mbit/s never reach that limit. Late frames of a call that starts beside them, simulated:

| Rule | Down, up |
|---|---|
| The older flow goes first | 100, 100% |
| A congestion signal lowers the rank, and a change of rate after it ends the priority | 25, 42% |
| So does a wait of 200 ms, since a satellite raises the target of the signals to over a second | Under 2% |

Ending the priority at every signal was rejected on paper. Flows that imitate a call would then also get fair shares of the last third.

What went wrong:

- A first burst on lines of 0.25 Mbit/s was older than the call, whose p99 rose to 2.1 s. Sparse flows of small packets now rank first.
- Real-time flows were never preloaded. When losses had made one of two channels slow, two flows of 3 Mbit/s lost packets beside an idle channel.
  A backlog above one frame is now preloaded.
- Batching real-time flows for 2 ms instead of 8 took a dense flow from under 0.33 to 0.44 sends per packet. Steady UDP of any purpose looks
  real-time, so batching still follows only a flow's density.
- Flows had 4,096 keys, so one call in a hundred shared the queue of one of 40 downloads. They now have 65,534 until there are 4,096 flows.
- The search for a call inside a VPN compared each interval with the previous one, within 25%. It failed on real processes (758 ms). Against the
  mean interval and within 50%, it gives 88 to 101 ms. It still failed once, with 802 ms, while the lab was starved of CPU.

## One numbered channel

The tail delay is the usual delay, the peak queue, one packet's time, the recent stalls (halved every 15 s), and one round trip if the channel loses packets.
Channels within 8 ms and one packet of the best count as equal, so that a pair of DSL lines needs no late binding.

- Late binding costs a transfer its lead time. Receipts every 10 ms instead of 25 shorten that. With the wider margin for thin lines,
  three ADSL lines and LTE went from 68% to over 80% of their ceiling. One CUBIC flow still needs 8 s to fill a second channel, because its slow start ends at the first.
- If the dominant channel is not numbered, new connections are held. BBR's median share of the widest channel was 130% without a hold, 145% with half the
  lead time, 146% with all of it and 146% with twice the skew. Half is the least that a window of two round trips needs.
- Estimates that only a load corrects kept the load away: after outside traffic, a channel stayed at 64 kbit/s and was never chosen again.
- Lost receipts time out a channel that works. Such a stall does not count.
- A congestion signal now waits for a packet that no slow channel has carried. Without that, 32 flows raised a site's bill by 1.2%.

## Duplication

It replaces the option of [sparse_flow_duplication.md](sparse_flow_duplication.md). It starts above a loss of 0.15% and ends below half of that. A game's
estimate rests on a thousand datagrams, so a single limit would be crossed often. The guess that this caused its late packets was wrong. Only a flow that has been real-time for 2 s is duplicated, so that losses under overload
do not double every short burst. Each gap of the channel that carries the receipts still makes about three packets of a game late, because the other channel times out too.

## Cost

`link_bench open-loop` has the same datagrams and sends per packet, within 0.01. Under callgrind, the link's instructions in three of its cases rose by 1.4 to 2.6%, nearly all
in the classification of UDP. The server was not measured. `src/multilink` had 237 named constants and has 245: the classifier, the predictor and the meter added more
than the deleted delay budget and port test had.
