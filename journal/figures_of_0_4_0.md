# The figures of release 0.4.0

All are from real processes on otherwise idle 32-vCPU AMD EPYC virtual machines of family 25, with plain IP and an MTU of 1,500. The two commits of a
table alternated on one machine. **Each cell is one run unless it lists more,** so a difference of 10% shows nothing.

## The failures in real time

40,000 sites on 24 servers, with `--traffic-scale 0.05`, and except for `owner_crash` `--max-interactive-pps 100000`. The lab chose 3 to 5 gateways of one thread.

| Scenario | Release 0.3.0 | 82f11e3b |
|---|---|---|
| `redial_storm`: the longest join | 946 ms | 944 ms |
| `stalled_channel`: the longest stall, a server's memory | 38 ms, 111 MiB | 45 ms, 137 MiB |
| `owner_crash`: orphans' median and longest stall, delivery downstream | 729, 1,126 ms, 99.96% | 651, 951 ms, 99.79% |
| `bid_flood`: the longest join and stall | 901, 583 ms | 910, 586 ms |
| `fast_dial` | Invalid, with 26,997 late joins and 5 `silent_refusal` | Invalid, with 20,481 late joins |
| `rolling_restart` | Nothing lost, and a stall of 107 ms | **1,962 late resumptions,** a stall of 6.1 s, and 97.1% delivered |

**The rolling restart is worse than in 0.3.0.** A gateway is ready before its shards have returned, and the lab then stops the next one. One thread held 12 to 17 of
32 shards, where its share is 6 or 7. Two more runs of 82f11e3b had no violation, but stalls of 2.7 and 1.3 s and 60,000 and 76,000 downstream queue drops. We guessed
that it would suffice if an overloaded holder returned shards (cf5cbdbb). With that, one run lost nothing and stalled for 695 ms, and the other had one late resumption of
3.1 s and 155,000 drops. The remedy that remains unbuilt is a gateway that is ready only with its shards.

## The last comparison

Other tenants slowed this machine. Each cell ends with the CPU-seconds that the hypervisor withheld; the last two rows share theirs. The baseline lost more, so only the last row compares.

| Case | a97a3ae0 | af5c9fe8 |
|---|---|---|
| `peak_all_faults`, dilated 6 times, with 6 and 5 gateway threads | Invalid, with violations; 1,066 | Valid, no violation. 98.5% arrived downstream and 99.4% upstream, below the goal of 99%. Orphans stalled for at most 1,055 ms, and any site for 1,289. Threads needed up to 0.98 and 0.84 CPUs; 639 |
| `rolling_restart`, five gateways with two threads | Invalid, with 18,346 late joins; 650 | Valid, **161 late joins** of up to 1,163 ms, the reported one while the sites first dialed. Nothing counted as lost, but 306,000 and 72,000 queue drops, and a stall of 2.4 s; 529 |
| `owner_crash` | Invalid: it collapsed, with 1.6% delivered; 161 | No violation. 1,708 orphans stalled for 631 ms at the median and 973 at most, and 99.91% arrived; 1 |
| `light_sites`, Gbit per CPU-second | 0.376 | 0.414, which is 1.10 times. The goal is 1.3. |

So it is not shown that two threads per gateway cure the rolling restart. With only one server's restart before the gateways', 82f11e3b had no violation with one thread or two,
and stalls of 374 and 212 ms. The second of those runs had 6,383 queue drops.

## Gateway threads

At the peak, dilated 6 times, four threads on each of six gateways needed 0.83 to 0.92 CPUs. Five needed 0.69, and the busiest worker 0.70, at 1.086 Gbit per CPU-second.
The baseline a97a3ae0 had 0.736 in that pair, its low end. So `init` now chooses one thread per 2.4 Gbit/s, and not per 3.

## Overload

`bench/overload.py --overload-s 8`. Values are the goodput in % at 2 and 4 times the capacity, and the light sites' loss in % down and up. The hypervisor withheld 48 and 20 CPU-seconds.

| Overloaded | 82f11e3b | b0d15a25 |
|---|---|---|
| Workers, downloads | 73, 79; 8.2, 16 | No capacity: the first step delivered 461 of 473 Mbit/s |
| Workers, uploads | 75, 88; 4.9, 13 | No capacity: 239 of 311 Mbit/s |
| A gateway, downloads | 118, 139; 0.2, 7.3 | 115, 129; 1.6, 1.3 |
| A gateway, uploads | 78, 98; 5.8, 17 | 85, 83; 3.0, 4.0 |
| 40,000 sites, servers at 4 times an assumed capacity | 178, calls' p99 109 ms | 218, 140 ms |
| The same, gateways | 57, 151 ms | 45, 163 ms |

The missing capacities could be a regression. One simultaneous pair on a busy machine showed none: neither version had a capacity above the first step of 332 Mbit/s, and
beyond it 82f11e3b delivered 14 to 50 Mbit/s and d256513e 107 to 315.

## One site

`bench/matrix.py --set-count 17 --cases-per-set 1 --duration-s 15`, with the seeds 91301 for calls and 91302 for transfers. The hypervisor withheld 155 CPU-seconds from the
transfers of b0d15a25, and 7 from the others. **These runs show no gain.**

| Cases that meet the goal | 82f11e3b | b0d15a25 |
|---|---|---|
| A call has under 2% late frames, of 30 | 30 | 30 |
| Its p99 is within 30 ms of the idle one, of 30 | 25 | 24 |
| An object takes at most 1.1 times as long as alone, of 34 | 30 | 31 |
| A first transfer gets 90% of the widest channel, of 14 | 14 | 14 |
| A repeated one does, of 17 | 17 | 16 |
| The first 10 s get 80% of the near channels, of 17 | 11 | 10 |
| A repeated transfer gets 85% of all channels, of 17 | 12 | 11 |
| A long transfer is ahead of MPTCP, of 8 | 6 | 5 |

## What stands in the way

| Missed goal | Obstacle |
|---|---|
| 1.5 times the baseline's efficiency, and more than OpenVPN's | Servers take 56% of the time, and their logic has [no single large part](where_the_time_goes.md). |
| 1.3 times on light sites | Their packets are further apart than a batch, so each costs a send. |
| 120 Gbit/s with no thread above 0.8 CPUs | It has not run since cells were built. One run takes over 450 s. |
| Under overload, 1% loss at light sites and a p99 of 100 ms | Not traced in these runs. See [overload.md](overload.md). |

## The release's test runs

A clean clone of af5c9fe8 passed the lint, both builds' unit and simulator tests, and all 159 end-to-end tests. 17 of 222 fault scripts failed, 10 of them in their set-up, on a machine whose
hypervisor took 20 to 30% of the CPU time. 15 passed on a second run, and `med_override_loops_packets_in_handover` on a third. Two results are not traced, and may be regressions:

- `server_pause_leaves_uploads_slow` passed one of three valid repeats, and the others had 146 and 5 late joins. Commit 82f11e3b passed its one valid run.
- `routers_loop_packets_in_handover` and `med_override_loops_packets_in_handover` lost 11 to 646 packets in drains while the machine stalled.

`make test-long` ran only at 79a770be, where 244 of 247 passed.
