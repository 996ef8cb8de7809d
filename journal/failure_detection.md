# Failure detection

## Problem

An orphan should resume in 500 ms at the median, and overload must not evict healthy servers. A fixed timeout trades one for
the other. All figures are measured on real processes.

| Option | Median orphan stall | Starved machine |
|---|---|---|
| 300 ms, fixed | 561 ms in the first version | 35 and 115 evictions of healthy servers in two runs of `bid_flood.toml` |
| 300 ms, plus 8 times the heartbeat delay above 25 ms | 473 to 504 ms in 12 runs at `--scale 0.05` | None in 3 runs |
| 250 ms, plus the same | 446 ms with 16,000 sites, 477 ms with 40,000 | None in one run, and 4 in the most starved run of all |

The last row was chosen for the 500 ms target. Two runs do not show whether its false evictions come from the shorter timeout.
The stall includes the 100 ms between a test flow's packets. The first row also lacks other changes to the agent's probing.

The first design only excused a monitor's own stalls. That was not enough: a monitor that runs on time but reads its socket
late sees every target as silent, and five such monitors are a majority. The round trip of any answered heartbeat shows
that condition before a target looks dead. The price is slower detection under load, up to 1.75 s. A separate thread for
heartbeats was not built, because it would not help when the whole machine is starved.

## Two details

- Silence counts from when the last answered request was *sent*. A member whose packets are delayed by seconds is evicted
  although its answers keep arriving.
- A majority of five monitors cannot form if most of them have failed too. One monitor may then evict after 1.5 s, unless another
  contradicts it. An isolated server cannot use this, because its commit depends on its own membership and on a quorum.
