# Numbering ahead, and what real senders do

"Simulated" is `link_bench transfers`. "Real" is real processes on five CPUs of a busy 32-vCPU AMD EPYC, unless it says otherwise.

## The models were wrong

Linux judges HyStart's delay only at the start of a round trip, and then grows by 5% per round trip until its first loss. The model did neither. With both, CUBIC met the
first 10 s in 29 of 32 cases without any change of the product. ngtcp2 and quic-go now have models too, and a varying channel's ceiling is that of the measured seconds. These are changes of the lab,
so its counts are not comparable with earlier ones.

## Problem

A slower channel took the head of the queue, so its packet had the wait and the skew. A sender with a small window then got less than one channel: real quic-go had 56 of the 74 Mbit/s
that it gets on fibre alone, and 43 of 72 in another set. Objects of 1 MB took up to 1.3 times as long.

## Options

Simulated, seed 77, 43 cases: the first 10 s at 80%, and the mean share.

| Rule | BBR | ngtcp2 | quic-go | Pages with BBR |
|---|---|---|---|---|
| The head, at twice the skew while the load is below the faster channels' capacity | 33, 85% | 27, 79% | 24, 78% | 37 |
| The packets behind one skew of backlog, numbered ahead | 34, 87% | 27, 78% | 25, 76% | 40 |
| The same behind 0.6 of it: the choice | 36, 88% | 30, 82% | 29, 81% | 42 |

On 53 cases, the first row had been within two points of the old rule in every mean. Open-loop UDP keeps the head, which costs less per packet. So does a link with a call or with payloads.

## quic-go

It leaves slow start when a round trip is 4 ms above the lowest. It then grows only by the ACKs that find its window full, which in a batch are the first two. Real, on four channels of 25 Mbit/s, where one gives 23.6:

| Change, each after the previous ones | Mbit/s in 20 s |
|---|---|
| None | 33 |
| Numbering ahead | 37, 42, 50 |
| The worker and the gateway batch only after 1,000 iterations instead of 16. An idle loop had answered the handshake sooner than a busy one answered the data. | 42 to 43 in six of eight runs; 32, 35 |
| Tried: holding the first 100 packets for 2 or 4 ms | 36 to 42 |
| QUIC's ACKs wait for no batch | 44 to 50 |

## Other rules

| Rule | Simulated, repeated transfers at 85% of all channels |
|---|---|
| A small packet after a pause is a handshake inside a VPN, and is held if that tunnel has had a large transfer | BBR in a VPN: 11 to 24 of 32 |
| A hold ends when slow start has ended below the rate that needs it | quic-go's mean: 78 to 79%, and 37 to 57% in the best case. Real QUIC had been slower with the hold than without. |
| A missing standing queue is refilled three times as fast, and counts as probing | CUBIC: 27 to 30 of 32; BBR: 23 to 26. A standing queue of 40 ms gave 30 and 24. |

The first rule did nothing at first: the new flow had priority, and that list has no holds.

## What cannot be met

A first BBR connection keeps at most about twice its rate times its lowest round trip in flight, and keeps that round trip for 10 s. One ordered stream gives every packet the delay of the slowest channel in use.
So it cannot fill a channel that more than doubles its round trip, unless its handshake had half of that round trip. A page shares that handshake, and may take only 1.1 times as long.
Beside fibre at 3 ms, that excludes every channel above about 10 ms. The same holds for ngtcp2 with 2.89, and quic-go needs a round trip for each further packet. These cases count as misses.

## Results

Simulated on seed 9001, 16 sets, five senders, before the last rule below. Videos and metered transfers are from 10 sets.

| Target | Met |
|---|---|
| A first transfer gets 90% of the widest channel; a repeated one | 156 of 160; 156 |
| A page takes at most 1.1 times as long | 128 of 160 |
| The first 10 s get 80%; a repeated transfer 85% | 111 of 160; 131 |
| Under 2% of a video is metered; a transfer uses half of that channel | 270 of 285; 78 of 95 |

Most of those pages were uploads on fibre, whose last packets arrived late on a slower or thin channel. In its first 1,000 packets a flow therefore needs the whole skew and one packet's time.
On 20 sets of that seed and three senders, that raised the pages from 79 to 90 of 96, and objects of 1 MB from 86 to 92. The first 10 s stayed at 80 of 96.

## Cost

`link_bench open-loop` has the same datagrams per packet, within 0.02. Beside a call at 50 Mbit/s, parity raises the sends per packet from 0.08 to 0.12. Under callgrind the link's instructions rose by 3%
at 5 Mbit/s and by 8% at 50, mostly in the schedule; two calls were removed from it afterwards, without a new measurement. The rules added three named constants to `src/multilink`, and merging equal ones removed nine.
It has 261, and release 0.3.0 had 236.
