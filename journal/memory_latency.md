# Memory latency, and what fits on one machine

## Problem

With 40,000 sites, the generator and 24 servers did not fit on 32 vCPUs. `owner_crash.toml --scale 0.5 --traffic-scale 0.05`
took 9 CPUs in the generator and 11 to 12 in the deployment: about 11 us per datagram in a worker, half of it in user space and
spread over the first access to each part of a link's state.

## Attempts

Worker CPUs in user space during 5 s of that load. These are single runs of real processes on a machine that also ran other
work, not alternated, so differences below 15% mean little.

| Change | Worker user CPUs | Kept |
|---|---|---|
| None | 4.6, 4.8 | |
| Link-time optimization, with a prefetch loop that g++ had removed | 4.1, 3.3 | No. It lengthens every link step. |
| That, on jemalloc with transparent huge pages | 3.0, 3.1 | jemalloc: yes |
| glibc's huge page tunable instead | 6% less in the servers overall | No. It needs a second exec. |
| Prefetch of a bundle's state and keys | Not measured alone in the server; [load_generator.md](load_generator.md) has the generator's gain | Yes |
| Batch intervals of 4 ms for workers and 2 ms for gateways | Servers 417 against 457 CPU-seconds, gateways 59 against 68, in `bid_flood.toml` | No. It adds 2 ms to every packet, and the run still did not fit. |

The first prefetch loop had no effect: g++ 12 removes a loop that only prefetches. `base/prefetch.h` has a barrier for that.

All changes since the first version together, in three alternating runs of `efficiency.toml --scale 0.1` on an idle machine: 0.661,
0.665 and 0.666 Gbit per CPU-second, against 0.292 and 0.303, and an invalid run at 0.271.

## It still does not fit

`bid_flood.toml --traffic-scale 0.05 --max-interactive-pps 100000` needs 14 CPUs in the deployment and about 10 in the generator
once all sites are up, and 7 to 8 more while 1,500 sites dial per second. All six attempts were invalid by generator lag. The
generator kept its schedule up to about 25,000 sites. Other jobs took 1 to 9 CPUs during these runs, and raising the generator's
priority only moved the delay to the servers. `owner_crash.toml` without a cap would need about 40 CPUs (extrapolated).

[efficiency.md](efficiency.md) continues from here.
