# Late binding or earliest arrival

Figures are simulated with `link_bench` unless they say otherwise.

## Problem

In one ordered stream, a packet on a 310 ms channel delays every later packet, including those of a call.

## Options

Both were in the product until 0.3.0 (eae0d1e), under `scheduling`.

| Channels | Late binding: Mbit/s, call p50 / p99 ms | Earliest arrival |
|---|---|---|
| 10, 25, 40, 310 ms | 89.6, 47 / 52 | 91.3, 348 / 359 |
| With loss | 90.4, 53 / 111 | 90.4, 366 / 421 |
| With 30 ms of jitter | 90.2, 74 / 88 | 90.1, 379 / 402 |
| Starlink and LTE traces, geostationary | 59.6, 46 / 220 | 62.4, 376 / 644, 4 packets skipped |

Late binding costs at most 5% of the goodput here and removes 300 ms from every other flow, so it is the default. On real
processes it gave 90.6 Mbit/s with a ping p99 of 68 ms.

## What went wrong on the way

Random channel sets (seeds 1 and 2) showed that a small fast channel beside a large slow one was far worse than the slow one
alone. Shares of the best single channel, after each change in turn:

| Change | 7 + 89 Mbit/s | 4 + 128 | 2 + 191 |
|---|---|---|---|
| First version | 24% | 39% | 50% |
| The queue signals early only if it also holds target x summed capacity, and these limits fall slowly | 82% | 45% | 76% |
| Less backlog is reserved for the fast channels once the slow ones dominate | 101% | 96% | 85% |
| A flow is charged for payloads that it must send again | 97% | 91% | 82% |

- The queue measured only waiting time. Whenever the cellular channel slowed down, the whole flow waited longer, and CUBIC was
  cut back while the satellite was mostly idle.
- The last change lowered the goodput but fixed a defect: a flow whose whole backlog was preloaded never used up its round-robin
  quantum, and a call behind it had a median delay of 309 ms instead of 108.
- For earliest arrival, the queue target first left out the skew, on the guess that packets numbered ahead cover it. They do
  only once the slow channel has started, so it never started.

On the unseen seed 3, 49 of 50 sets beat their best channel and one reached 29%: 1.8 Mbit/s at 30 ms beside 226 Mbit/s at 119
and 173 ms. The fast channel was full of copies of payloads that were about to be confirmed, and after a stall of a slow channel
it had to repair hundreds of them. Again after each change in turn:

| Change | That set | 7 + 89 Mbit/s | 4 + 128 | 2 + 191 |
|---|---|---|---|---|
| Tried alone: a slow channel counts as fast if the fast ones have under 5% of the capacity | 132% | 90% | 97% | 98% |
| Instead, a flow that slow channels dominate waits for payloads in flight | 88% | 101% | 96% | 93% |
| Lost payloads return to a slow channel if the fast ones cannot repair them in time | 84% | 101% | 96% | 93% |
| The first rule again, at 1.5% | 133% | 101% | 101% | 95% |

At 5% the first rule raised a call's median delay from about 100 ms to 541 and 623 ms in the two middle sets, so it is kept
only for the extreme case. Preloading lost payloads again gained nothing in these sets. It is what lets
`ATinyFastChannelDoesNotLimitALargeSlowOne` pass: with 150 ms outages of the slow channel, that test had 1.1 to 4.5 Mbit/s of 14.
On the unseen seed 4, the median is 94% of the ceiling and the worst set has 103% of its best channel.

## A third fast channel beside a call

On one machine the ping beside CUBIC had a p99 of 82 ms, against a limit of 80. Of that, 50 ms are the 40 ms channel and the way back.
With a queue of 400 ms, late binding on that channel costs nothing, so beside a call it now counts as slow.

| Channels | Mbit/s, call p50 / p99 ms before | After |
|---|---|---|
| 10, 25, 40, 310 ms | 91.3, 47 / 52 | 91.3, 32 / 37 |
| With loss | 90.5, 54 / 116 | 90.3, 33 / 82 |
| With 30 ms of jitter | 91.6, 92 / 106 | 89.6, 75 / 92 |

Real processes on a busy machine gave a ping p99 of 58 and 59 ms down, and 65 and 69 ms up. Leaving only the fastest channel would save another
15 ms. It was not built, because receipts on a single channel make the others time out with it
([congestion_control.md](congestion_control.md)).

## Expectations that the tests change

- A call's p99 below 100 ms beside saturating transfers is tested with the EF mark that the report specifies
  ([variable_channels.md](variable_channels.md)).
- In CI the field reports run for seconds, and the largest at a tenth of their rates. `make bench` runs them at full size.
- "No channel timeout" on a low-orbit link with 1% loss means that the channel is never down. In ten minutes it changed its source port
  one to four times. The likely cause is the loss model: a burst counts packets, so in an idle direction it can take every probe of
  250 ms, which a blocked port does too.
- The day of rate collapses has one every ten minutes. In one of about 900 rounds, the channel was still only probing after 10 s. The
  same cause would explain it, since probes are then 2 s apart, but the run was not reproduced.
- QUIC is modelled as CUBIC with smaller packets on UDP port 443. No real QUIC stack was run.
- A failing socket is tested with `EPERM`. `EAGAIN` would need a full socket buffer, and a link stops sending on a channel
  long before that.
- Metered channels have counters but no quotas.
