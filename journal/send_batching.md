# Batching dense flows

Simulated with `link_bench open-loop --batch-delay-ms N`: two DSL lines, cellular and satellite, with evenly paced traffic in
both directions.

## Problem

A system call or an upstream datagram costs a server far more than the link's own work. At the rates of most sites, packets
arrive a few milliseconds apart, so each left in its own call, and a 1,500-byte packet needed two datagrams.

## Options

Owner sends and upstream datagrams, per packet of both directions, in the steady cases:

| Downstream rate | No wait | 4 ms | 8 ms |
|---|---|---|---|
| 1 Mbit/s | 0.83, 0.51 | 0.83, 0.51 | 0.83, 0.51 |
| 2 Mbit/s | 0.69, 0.50 | 0.69, 0.50 | 0.31, 0.20 |
| 5 Mbit/s | 0.60, 0.49 | 0.25, 0.19 | 0.16, 0.15 |
| 20 Mbit/s | 0.56, 0.49 | 0.07, 0.13 | 0.04, 0.10 |
| 50 Mbit/s | 0.08, 0.10 | 0.08, 0.10 | 0.08, 0.10 |

The p99 delay of a call beside 2 to 20 Mbit/s changed by at most 3 ms, because its packets end the wait. At 50 Mbit/s pacing
already forms bursts.

Separately, letting receipts wait 60 ms instead of 30 under light load cut upstream datagrams from 0.60 to 0.53 per packet at
1 Mbit/s.

## Choice

8 ms, because 4 ms does nothing for sites near 2 Mbit/s, which are the majority.

The wait first applied to TCP slow start too. On real processes a 1 MB CUBIC transfer on an idle bundle then took 0.38 to
0.42 s. With the first 1,000 packets of a TCP flow exempt, 11 of 12 took 0.30 to 0.36 s, and one 0.42 s.
