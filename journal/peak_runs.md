# The whole peak through faults

All figures are from real processes in [dilated time](time_dilation.md), with 40,000 sites, 24 servers, plain IP and an MTU of 1,500, on
AMD EPYC virtual machines of family 25. `bench/scale_runs CASE --output-directory DIR` repeats a case of `bench/peak_scenarios.py`. The
cases shorten the reference scenarios, and dial all sites within 5 s.

## On an idle machine with 32 CPUs

With `make build` and a factor of 6. No run had a violation, apart from `epoch_order`, which plain IP leaves unjudged.

| Case | Commit | Result |
|---|---|---|
| `peak` | a97a3ae0, the baseline | 0.773, 0.666 and 0.741 Gbit per CPU-second. The hypervisor withheld 152 CPU-seconds from the second run. |
| `peak` | 77338fbc | 0.735, with 59.8 Gbit/s and everything delivered. Calls had a delay of 9 ms at the median and 17 ms at the 99th percentile. |
| `peak_all_faults` | 77338fbc | 99.23% arrived downstream and 99.93% upstream. 1,672 orphans stalled for 438 ms at the median and 755 ms at most, and the crashed gateway's 6,564 sites for 647 and 799 ms. Joins took at most 905 ms. |
| 120 Gbit/s with 7 workers, and 16 gateways with 8 threads | 77338fbc | No result: with a factor of 14 it exceeded the 450 s that it was given. |

In `peak`, the CPUs of a packet thread were:

| Threads | Median | 90th percentile | Busiest | Mean: user, kernel, run queue |
|---|---|---|---|---|
| 48 workers | 0.83 | 0.88 | 0.93 | 0.44, 0.38, 0.17 |
| 36 of gateways | 0.74 | 0.83 | 0.85 | 0.27, 0.45, 0.10 |

The gateways' receive interrupts took 13 CPUs more, and etcd 0.6. On this CPU the sizes of docs/sizing.md exceed the limit of 0.8, so
`bench/scale_runs` reports a miss. The lab's corrections show as 49 to 53 CPU-seconds of interrupts against 63 on a similar machine, below.

## On 6 CPUs of a busy machine

One run each, with the daemons of commit a97a3ae0, built with -O3 and without link-time optimization.

| Case | Factor | Result |
|---|---|---|
| `peak_all_faults`: an owner's crash, a gateway's crash, 2,700 stalled channels, and 30,000 sites that redial in 10 s | 32 | No violation. 99.25% arrived downstream and 99.92% upstream. Orphans stalled for at most 778 ms, the gateway's sites for 828 ms, and joins took at most 895 ms. |
| Stalled channels with bulk TCP | 34 | No violation, and 99.99% arrived. The busiest worker needed 1.12 CPUs. |
| 120 Gbit/s on 22 servers with 5 workers, and 6 gateways with 10 threads | 56 | 120.1 Gbit/s arrived. Workers needed 0.73 CPUs at the median and 0.86 at most, and gateway threads 1.14 and 1.57. **One `silent_refusal`.** |

The site was accepted as its owner crashed, and the packets offered from then on did not arrive. No loss shows
after the warm-up, so the site was probably offered nothing later. The checker extended such a silence to the end of the session, which a directed test
reproduces. The silence now ends at a later term that lasts and is offered nothing. The run was not repeated.

**The limit of 0.8 CPUs per thread at 120 Gbit/s is missed.** Every worker has a trunk to every gateway thread, so each added thread raises the
cost of all threads of the other role. Gateways took 0.59 CPUs per Gbit/s with 6,600 trunks, against about 0.43 with 1,728 at 60 Gbit/s. Cells, or one trunk
per pair of hosts, should come before more threads.

## A zone's crash with 40,000 sites: no valid run

`zone_crash` ran once, with a factor of 10 on 6 CPUs, before shard placement knew zones. The generator fell 650 ms behind, so the run is invalid
and its times mean little; the case now asks for more CPUs. All 19,971 orphans resumed. The checker also found 42,438 packets of
`uncounted_loss` downstream. A late generator can cause that, but so can the loss of a holder together with its standby. Repeat it first.

## What the new counters and routes cost

Release 0.3.0 (eae0d1e) against 9247cb1a, which has the accounts, two BPF atomics per packet and the arrival times, and none of the
[lab's corrections](lab_baseline.md). They alternated on an idle machine with 32 CPUs, with a review's `run_peak.py --dilation 6 --threads 13`.
All runs delivered everything without a violation.

| Commit | Gbit per CPU-second | CPU-seconds in 4 s: servers | Gateways | Gateways' interrupts |
|---|---|---|---|---|
| eae0d1e | 0.771, 0.698, 0.664 | 157, 168, 178 | 95, 100, 107 | 60, 63, 66 |
| 9247cb1a | 0.704, 0.683, 0.678 | 169, 167, 177 | 104, 104, 112 | 64, 63, 66 |

The medians differ by 2%, within the noise; the machine slowed by 14% during the series. Relative to the generator's unchanged cost, the gateways'
processes take 2 to 6% more, and servers and interrupts the same. So the atomics have no measurable cost. The busiest thread needed 0.9 to 1.0 CPUs with
both commits, so two workers per server are too few for this CPU.
