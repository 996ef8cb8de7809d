# A late worker keeps itself late

## Problem

With its [replies bounded](bugs/ownership/redial_storm_on_busy_workers_never_ends.md), a redial storm ended, but the workers then delivered a
tenth of the traffic for 20 s or longer. Their rings held up to 5 s of datagrams. No timeout of a site is that long, so the sites searched:
they offered 100,000 to 180,000 datagrams a second instead of 14,000, to workers that read about 30,000.

## Steps

Real processes, 1,500 sites with six channels, three workers that share a quarter of a CPU, and 1,125 redials at 13 s. One run each, on a busy
machine whose speed varied by a third, so only large differences count.

| Version | Delivered at 34 s | Longest stall | Calls' p99 |
|---|---|---|---|
| Bounded replies only | 13%; another run was normal from 38 s | 24 s | 20 s |
| Drop what has waited for 400 ms | 38% | 1.4 s | 393 ms |
| Agents back off under a late owner, without drops | 15% | 15 s | 2.8 s |
| Both, with 300 ms | 55% | 1.1 s | 432 ms |
| Also: an eighth of the searches beyond 100 ms | Normal from 22 s | 1.0 s | 332 ms |
| The same with drops at 1 s | 84% | 2.2 s | 725 ms |
| Drops at 300 ms only while many sites search, and a share that falls gradually | 53% | 1.3 s | 471 ms |
| Also: late requests for the relay are mostly declined, and a late owner probes less (chosen) | Normal from 26 s | 1.1 s | 358 ms |

[An earlier trial](calls_under_overload.md) found that drops only cause repairs while the sites still wait for their owner. `BacklogShedder`
therefore shortens the queue only when an eighth of the late datagrams are joins or searches.

## Wrong guesses

- Backoff at the agents would be enough. They learn that the owner is late only through the same queue, and no margin covers 5 s.
- Input was the whole load. In the runs that did not recover, the workers relayed 15,000 replies a second and read 8,000 datagrams.

## What is not achieved

- Service was normal 12 s after the storm, and not 2 s. Joins took up to 10 s, and a dropped request gets no refusal.
- The simulator charges no time for a step, so it cannot find this kind of collapse.

## Cost

While its owner is late, a channel whose ingress server has failed takes 1.6 to 4 s longer to change its port, unless no channel works.

**A possible loss of goodput is not settled.** The tester's script of the storm requires that 95% arrives before the storm, on workers with a quarter of a CPU. On a
machine without builds, with one to three such runs at a time, the final code delivered 59, 66, 67, 83, 91 and 94% there, and 0248d3c6 delivered 74, 82 and over 95%. So the unchanged
script has given no verdict on the fix, and the figures above are from a copy without that condition. It needs alternating runs, one at a time.
