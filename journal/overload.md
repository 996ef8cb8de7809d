# Draining after an overload

## Problem

At four times the rates of `overload.toml`, the counters had not settled 5 s after the traffic ended: 394,462 packets were
pending or uncounted, and interactive packets took up to 19 s. The product did hold packets too long, for three reasons.

| Cause | Evidence | Change |
|---|---|---|
| Each short outage of a link suspended its 3 s queue limit anew. | Simulated: with a 400 ms blackhole in every second, packets waited 10.3 s. | The limit also applies once the peer has been heard for 3 s. The wait is now under 4.1 s (`QueueDelayStaysBoundedWhileShortOutagesRepeat`). |
| Channels that stall and recover restarted their probes at 50 ms. | 2,000 sites can send 160,000 probes per second, and the servers read 60,000 datagrams. | A budget of 50 probes per channel, refilled at two per second |
| The workers' 8 MiB socket buffers held a standing queue. | The median interactive delay was 0.9 to 1.4 s. | None. Emptying a socket that had not been empty for 250 ms was built (`189911e`) and removed again. |

## Measurements

Measured on real processes with `stackbond-lab run overload.toml --traffic-scale 4`. Other work kept the machine at a load of 60
to 90 on 32 CPUs and shared the servers' two, so the runs are comparable only roughly. The queue limit came after all of these
runs.

| Version | Gbit/s | Server CPU seconds | Uncounted packets, less those that the kernel dropped before a starved gateway |
|---|---|---|---|
| Before | 1.18, 1.19, 1.00, 0.94 | 28, 35, 29, 30 | 394,462; 152; 45,394; 16,474 |
| Discarding alone | 0.70, 0.50 | 32, 26 | 24,894; 51,828 |
| The probe budget alone | 0.50, 2.34 | 16, 29 | 22,385; 0 |
| Both | 1.45, 0.76, 0.40 | 29, 25, 21 | 0; 8,113; 102,473 |

Discarding alone made it worse: without the long delay to slow them, the agents sent 8.8 million datagrams instead of 4.5. At half
the size with mostly upstream load it had helped (0.82 against 1.11 Gbit/s, one run each). A fourth run with both is omitted,
because the generator stalled for 17 s. Three of the five runs with discarding evicted servers, and none of the six without it; the
likely cause is that emptying a socket delays the worker's progress report. That decided against it.

With the queue limit and the probe budget, three runs had no uncounted packet and no eviction, at 3.57, 2.30 and 1.60 Gbit/s. The
build also had other speed gains, so the rates do not measure these changes. The slowest run missed the join limit 1,990 times.
