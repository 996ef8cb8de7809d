# The speed of 0.4.1 against 0.4.0

## Result

The aims were 1.45 times the efficiency of 82f11e3b (release 0.4.0) at the peak, more than OpenVPN, and 1.2 times on five other workloads. **All three are missed.**
With 55e838e8 the peak gains 1.06 times, and the others 0.99 to 1.10. Calls' p99 fell from 17.8 to 15.2 ms, which meets its aim of 17. The busiest thread needs 0.78 to 0.82 CPUs, against an aim of 0.8.
No option of the compiler, the linker or the loader was worth keeping.

## Method

All figures are from real processes on 32-vCPU AMD EPYC virtual machines of family 25 that ran nothing else, with plain IP and an MTU of 1,500. Their hosts had other tenants:
*steal* is the CPU-seconds that the host withheld during a whole run. Each commit was built with `make build` and used its own lab. The commits alternated, with the seeds 70400 to 70402.

`bench/scale_runs NAME --output-directory DIR` writes each scenario as `DIR/NAME.toml`. The peak had `gateway_threads = 4` for both commits.

```sh
stackbond-lab run peak.toml --time-dilation 6 --seed SEED --report report.json
PYTHONPATH=bench python3 -c 'import efficiency; print(efficiency.measure_openvpn())'   # twice
stackbond-lab run six_servers.toml --seed SEED
stackbond-lab run light_sites.toml --seed SEED
# These five ran at the same time.
taskset -c 0-7 stackbond-lab run upstream_heavy.toml --seed SEED &
taskset -c 8-15 stackbond-lab run small_packets.toml --seed SEED &
taskset -c 16-21 bench/tcp_efficiency.py --seeds SEED &
taskset -c 22-29 stackbond-lab run orphans.toml --threads 4 --seed SEED &
taskset -c 30-31 bench/bonding.py --cases cubic --directions down --duration-s 30 --seeds SEED &
```

`orphans.toml` is `owner_crash.toml` with an eighth of the sites, which dial in 8 s, 4 servers of 1 worker, 2 gateways of 1 thread, 32 shards and 375 Mbit/s. The fullest server crashes at 13 of 18 s.

A *slice* is 1/24 of the peak with its rates per thread: 2 servers of 1 worker, 1 gateway of 1 thread, 1,666 sites and 2.5 Gbit/s, dilated by 3. Six to nine slices ran at the same time on the same CPUs,
with one seed. Copies of one build then differ by up to 2.7%, and typically by about 1%. A slice has fewer trunks, tunnels and receiving CPUs than the peak.

## Where the time goes

The peak in time dilated by 6: 4 s of 60.4 Gbit/s, 40,000 sites and 24 servers. In all six runs everything arrived, and the checker found no violation. Each cell has the three seeds, or their range.
The limit is the estimate of 2.7 Gbit per CPU-second with kernel sockets ([where_the_time_goes.md](where_the_time_goes.md)), or 90 CPU-seconds for these 242 Gbit.

| | 82f11e3b | 55e838e8 |
|---|---|---|
| Gbit per CPU-second | 1.074, 1.025, 1.052 | 1.142, 1.105, 1.118 |
| OpenVPN just afterwards, twice each | 1.19, 1.23; 1.17, 1.04; 1.20, 1.12 | 1.19, 1.01; 1.22, 1.20; 1.02, 1.11 |
| CPU-seconds in all, and as a multiple of the limit | 225, 236, 230: 2.6 times | 211, 219, 217: 2.4 times |
| Servers | 126.2, 131.3, 129.4 | 120.5, 125.7, 123.8 |
| Gateways | 66.1, 69.6, 67.3 | 64.5, 65.1, 65.7 |
| Gateways' receive interrupts | 30.4, 32.5, 31.5 | 23.4, 25.1, 24.6 |
| etcd | 2.1, 2.2, 2.0 | 2.9, 2.9, 2.7 |
| CPUs of the 48 workers: half, 90%, the busiest | 0.62 to 0.65, 0.67 to 0.71, 0.72 to 0.74 | 0.60 to 0.62, 0.66 to 0.69, 0.69 to 0.73 |
| A worker's time, %: user, kernel, queued, asleep | 40 to 44, 21 to 25, 12 to 15, 21 to 25 | 33 to 39, 23 to 27, 11, 27 to 29 |
| CPUs of the 24 gateway threads: half, 90%, the busiest | 0.67 to 0.71, 0.78 to 0.80, 0.80 to 0.86 | 0.65 to 0.67, 0.73 to 0.80, 0.78 to 0.82 |
| A gateway thread's time, %: user, kernel, queued, asleep | 26 to 29, 41 to 45, 13 to 15, 13 to 19 | 25 to 30, 37 to 42, 11 to 13, 19 to 22 |
| A call's added delay, ms: median; p99 | 9.2; 17.7, 17.8, 17.8 | 8.1 to 8.3; 15.0, 15.2, 15.3 |
| The generator's CPU-seconds per Gbit, not counted above | 0.67, 0.71, 0.68 | 0.63, 0.67, 0.66 |
| Steal | 1, 12, 1 | 3, 16, 1 |

The threads are busy, and there is no long tail: the busiest needs at most 1.3 times the median. Sites' rates are uneven, so it probably has more packets; these runs did not count them per thread.
Half of the gain is in the interrupts ([cpu_rings.md](cpu_rings.md)), which fell by 22%. Servers and gateways fell by 4% each, and etcd rose by a third, which I did not trace.
What stands in the way is in [worker_cost.md](worker_cost.md), [trunk_writes.md](trunk_writes.md) and [send_cost.md](send_cost.md). The kernel's time, with the interrupts, is about 110 CPU-seconds, and so alone above the limit.

## Other workloads and the guards

In real time. The ratio is that of the medians.

| | 82f11e3b | 55e838e8 | Ratio |
|---|---|---|---|
| `six_servers`, Gbit per CPU-second | 1.019 with 102 late joins, 1.035, 0.975 | 1.021, 1.129, 1.040 | 1.02 |
| Its calls' p99, ms; steal | 30, 33, 65; 9, 11, 19 | 39, 17, 24; 18, 0, 10 | |
| `upstream_heavy` | 0.822, 0.832, 0.804 | 0.842, 0.843, 0.837 | 1.02 |
| `small_packets` | 0.100, 0.099, 0.103 | 0.112, 0.106, 0.110 | 1.10 |
| `light_sites` | 0.352, 0.333, 0.348 | 0.346, 0.410, 0.379 | 1.09 |
| Its steal | 5, 87, 9 | 14, 2, 37 | |
| Kernel TCP | 0.693, 0.704, 0.683 | 0.698, 0.683, 0.689 | 0.99 |
| Three slices each, dilated, in one run | 1.171, 1.168, 1.177 | 1.165, 1.157, 1.177 | 0.99 |
| Guard: one CUBIC flow with 300 ms of skew, Mbit/s in seconds 15 to 30 | 85.9, 85.8, 85.6 | 86.1, 86.5, 86.2 | 1.00 |
| Guard: the p99 of a ping beside it, ms | 62, 62, 62 | 35, 37, 37 | |
| Guard: the longest stall of an orphan, ms | 972, 1,179, 1,079 | 892, 1,167, 1,035 | |
| The median stall of the orphans, ms | 532, 528, 512 | 549, 553, 614 | |
| Delivered in that run, %; its calls' p99, ms | 99.0, 99.0, 99.0; 75, 81, 65 | 99.0, 98.6, 98.6; 84, 89, 110 | |

The guards are no worse. The last two rows are slightly worse, and I did not trace that. The slices show no gain: their interrupts fell by 12%, servers did not change, and gateways and etcd rose.
A further three slices that prefetch payloads into the L2 cache instead of L1 gave 1.158, 1.165 and 1.173, so that choice does not matter on family 25.

## Earlier runs

| Commits | Runs |
|---|---|
| 82f11e3b, and a5bb3fb0, which has the bug fixes and no speed work. The peak, seeds 70100 to 70102. | 1.136, 1.074 and an invalid run with a steal of 467, against 0.987, 1.033 and 0.863 with a steal of 2, 27 and 220. The fixes thus cost 4 to 13%. In its first two runs a5bb3fb0 took 138 and 131 CPU-seconds in servers, 72 and 69 in gateways and 31 in interrupts, and calls' p99 was 17.9 and 17.8 ms. |
| 82f11e3b and b12a8b24, one run each | The peak gave 1.069, against 0.952 with 6,754 late joins and a steal of 291. `six_servers` (96% arrived) and `light_sites` gave 0.919 and 0.350, against two invalid runs with a steal of 117 and 302. The latter also overcounted 19,874 lost packets, which is untraced. `upstream_heavy` gave 0.770 and 0.814, `small_packets` 0.093 and 0.095, and kernel TCP 0.660 and 0.679. Orphans with twice the sites were invalid for both. Slices gave 1.104 and 1.126, against 1.119 and 1.138. |
| 82f11e3b and 081ce6a7 | `light_sites` gave 0.309, against 0.372 and 0.350. Orphans stalled for at most 900 and 1,125 ms. Slices gave 1.042, 1.049 and 1.068, against 1.075, 1.051 and 1.047. |

## The compiler, the linker and the loader

The profile is flat, so I expected profile-guided optimization (PGO) and huge pages for the code to help. The bar was 3% of the whole. These are three runs of nine slices of a5bb3fb0, each a unity build with g++ 12 and link-time optimization.

| Server and gateway | Gbit per CPU-second | Own gain |
|---|---|---|
| Unchanged, two copies | 0.988, 1.050, 1.124; 0.987, 1.056, 1.132 | |
| PGO with `-fprofile-partial-training`, trained by `stackbond-lab simulate` on 333 sites for 6 s | 1.022, 1.066, 1.172 | 2.9% |
| PGO, trained by real processes on that scenario | 1.034, 1.090, 1.181 | 4.3% |
| `-fno-plt`, with segments aligned to 2 MiB | 1.006, 1.063, 1.152 | 1.6% |
| That, with the code copied to huge pages | 1.002, 1.065, 1.137 | -0.5% |
| The gateway on jemalloc with huge pages | 0.983, 1.048, 1.131 | -0.2% |
| `-march=x86-64-v3`, which bounds a choice at run time | 0.987, 1.044, 1.150 | 0.3% |
| None of the hardening flags, which bounds the cost of each | 1.004, 1.061, 1.150 | 1.5% |

With b12a8b24, four slices each averaged 1.132 unchanged, 1.127 with `-fno-plt` and 1.136 with that, `-fipa-pta`, functions aligned to 64 bytes and more inlining. So the gain of `-fno-plt` did not repeat.
An earlier attempt was invalid, with a steal of 200 to 390 in each run.

I kept none. The simulator's profile is under the bar, and needs a second, instrumented build of the libraries and the lab in every `make build`. The better profile needs root and real time.
PGO includes the splitting of hot and cold code. I did not try a linker's ordering file or static linking, because huge pages and `-fno-plt` aim at the same misses and gained nothing.

## Did the fix of the redial storm cost goodput?

No. `redial_storm_on_busy_workers_never_ends` needs 95% delivery before its storm, and often got less after the fix. Both commits ran at the same time, on 8 CPUs each.

| | 0248d3c6, before the fix | a5bb3fb0 |
|---|---|---|
| Delivered before the storm, % | 97, 88, 79 | 95, 85, 90 |
| 30 s after it, % | 14, 19, 16 | 100, 100, 100 |
| The servers' CPU-seconds in 13 s of that load, without the limiter, dilated by 2 | 6.28, 6.42, 7.15, 7.02, 6.29, 6.19 | 6.29, 6.52, 7.13, 7.12, 6.32, 6.26 |

On family 25 the script's load is at the capacity that its limiter leaves, for both commits. In an earlier attempt with a steal of 680, nine of twelve runs were invalid, and a5bb3fb0 delivered 61 to 71% in the others.
