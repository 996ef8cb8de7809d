# Dormant channels and the light route

## Problem

A packet of a light flow made its link load about 140 cache lines: 17 of the bundle, 24 of the link, 18 for each channel, and the
rings of every channel. One channel carried the packet. The others were read only to find that they had nothing to do.

A microbenchmark that prefetches and then writes random memory shows what that costs on a 32-vCPU EPYC virtual machine:

| Lines | In one block, ns | In 24 blocks, ns |
|---|---|---|
| 24 | 408 | |
| 48 | 680 | 986 |
| 96 | 1,032 | 1,678 |

The guess was that page walks dominate, and that one allocation per link was the remedy. The count of lines matters more: about
12 ns each, because a core has only so many loads in flight. Prefetching hides the latency but not that.

## Changes

- **Dormant channels.** Each maintenance marks the channels that have nothing in flight, to send or to report, and a poll skips
  them. This changes no behaviour: 500 simulator seeds kept their exact traffic digests.
- **The light route.** If a schedule's first channel took the whole queue, the link keeps using that channel without a new
  schedule. That ends with a backlog, with the next maintenance, or when the channel's delay exceeds the runner-up's by 3 ms.
  Without the 3 ms, a call on two equal channels with jitter changed its channel 30 times in 5 s, and kept both awake.
- **A batch of forwarded datagrams.** Each of 23 tunnels delivers one or two datagrams per iteration, so a prefetch pipeline per
  tunnel datagram had nothing to overlap.
- **Free lists apart from the blocks,** so that a receipt frees packets without loading them.
- **Prefetches by kind of call.** A poll does not need the records that a receipt settles.

Real processes: `owner_crash.toml --scale 0.17 --traffic-scale 0.05` on 4 servers, for 7 s of steady state, on 12 CPUs of a machine
whose other CPUs compiled. One run each, so differences below 5% mean little. Each row includes those above it.

| Change | Server CPU-s | Generator CPU-s, whole run |
|---|---|---|
| None | 19.1 | 56.3 |
| The first four | 16.8 | 54.4 |
| Prefetches by kind of call | 15.6 | 52.6 |

## What went wrong

- g++ 12 removes not only a loop but also a call whose only effect is a prefetch. A helper that lost its barrier vanished from the
  profile, which looked like a gain, and the misses moved to its callers' stores. Abseil's `prefetch()` had never been executed.
  Every prefetch now goes through `prefetch_line()`.
- Dense traffic gains little. Its misses are payload, not state.
- `LoadFailoverTest` without load began to fail in about a fifth of 20 parallel runs: the owner never used the fastest channel, so it did
  not notice its black hole. The likely cause is one late delay sample from the join, which a light load never repeats. An owner that
  carries data now measures its unused fast channels once more, at the first maintenance of its term.

[per_burst_link.md](per_burst_link.md) extends this to channels with data in flight.
