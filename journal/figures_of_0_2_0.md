# Figures of release 0.2.0

Measured on real processes, on a 32-vCPU AMD EPYC virtual machine unless stated. That release's checker had more excuses, and its gateways had
one thread and one shard each.

## Paths

These figures are of release 0.2.0, from `bench/data_paths.py efficiency.toml --seeds 613`, one run of 10 s each. A single server forwards nothing.

| Variant | Gbit/s | CPUs: servers, gateways, etcd | Gbit per CPU-second | Interactive delay p99 |
|---|---|---|---|---|
| One server, 1 worker on 1 CPU | 1.3 | 0.67, 0.32, 0.25 | 1.04 | 18 ms |
| 2 workers on 2 CPUs, 1,667 sites | 2.5 | 1.26, 0.40, 0.22 | 1.33 | 14 ms |
| 4 on 4 | 4.9 | 2.78, 0.75, 0.26 | 1.29 | 13 ms |
| 8 on 8 | 10.2 | 5.79, 1.65, 0.31 | 1.31 | 23 ms |
| Six servers, 3,400 sites | 6.0 | 3.58, 0.93, 0.43 | 1.20 | 15 ms |
| The same with relayed return | 6.0 | 3.57, 0.85, 0.38 | 1.24 | 14 ms |
| With a fabric MTU of 1,500: **overloaded,** 90% delivered | 5.5 | 4.60, 1.18, 0.42 | 0.88 | 3.7 s |
| With 93% of the bytes upstream | 2.6 | 1.78, 0.58, 0.33 | 0.95 | 31 ms |
| With 64-byte packets | 0.44 | 2.83, 0.32, 0.34 | 0.13 | 10 ms |
| 40,000 idle sites on 24 servers | 0 | 2.08, 0.07, 0.44 | | |

Eight workers carry 91% as much per CPU-second as one. Relaying costs little here, because a bid favours a server at which
the site's channels enter.

## 40,000 sites

24 servers and 160,000 channels, with `--traffic-scale 0.05 --max-interactive-pps 100000`. Each row has
the worst of the seeds 612, 613 and 614, all valid. No run changed an address, each delivered at least 99.6%, and no server exceeded 92 MiB.

| Fault | Orphan stall p50 | Orphan stall max | Lost upstream |
|---|---|---|---|
| `paused_owner.toml` | 451 to 569 ms | 1,061 ms | 0 |
| `cut_off_owner.toml` | 483 to 496 ms | 739 ms | 0 |
| `ledger_leader_crash.toml` | 520 to 569 ms | 802 ms | 0 |
| `three_server_crash.toml` | 553 to 672 ms | 1,057 ms | 0 |

A stall includes the interval of its flow, which is 100 ms.

| Scenario | Runs | Result |
|---|---|---|
| `stalled_channel.toml` | 3 | Nothing is lost, and the p99 delay of unaffected bundles does not rise. |
| `ledger_stop.toml`: 60 s without a ledger | 1 valid of 2 | Nothing is lost or dropped, new sites are refused explicitly, and no server is evicted. |
| `rolling_restart.toml`: every server and gateway | 1 | Nothing is lost, and flow queues drop 62 packets. The p99 stall is 156 ms and the longest 654 ms, while the hypervisor withheld 1.3 CPUs on average. |
| `gateway_faults.toml --scale 0.5`, 50,000 interactive packets per second | 1 | A crashed, paused or cut-off gateway stalls its flows for at most 847 ms. |
| `gateway_and_owner_crash.toml`, likewise | 1 | At most 1,020 ms. |

## Limits and admission

The worst of three seeds, on 8-core AMD EPYC virtual machines: `bench/scale_runs --output-directory DIR --seeds 921 922 923 -- CASE`.

| Case | Result |
|---|---|
| `small_pool`: 20 saturated bundles stall on a 16 MiB pool | Buffers peak at 14.4 MiB. Other bundles stall for at most 52 ms. |
| `full_server` | All 800 sites connect. |
| `full_group`: 1,100 sites dial for 900 slots, then a server crashes | 200 are refused explicitly, within 999 ms. Orphans resume within 974 ms. |
| `channel_limit` | At least 81 explicit refusals, and all 1,000 sites connect. |

`overload.toml` offers 7.3 Gbit/s to six servers on two CPUs of the 32-vCPU machine. With the seeds 616 to 618 they deliver 55 to 69% downstream, drop and
count the rest, and evict no server. Six servers on one CPU, offered three to six times what they then deliver, also evict none. Two of three such
runs had late joins, and in one the loss counters had not caught up when it ended.

## Many hosts

Measured with [`stackbond-lab host`](../docs/multi-host-lab.md) on virtual machines, one run per row. Tunnels in user space connected
them, with a round trip of 2 to 3 ms, and used the hosts' own cores. Their speeds vary, and processors by up to a factor of 2.
Sites dial as with DNS, so replies return through the dialed server. The scenarios are `lab/scenarios/many_hosts_*.toml`.

**Faults.** 40,000 sites, an MTU of 1,500 and 0.1 to 0.4 Gbit/s, on 24 server hosts (4 cores, `workers = 2`), 4 gateway hosts
(3 cores), 5 ledger hosts (4 cores), 40 site hosts (2 cores) and the observer. No address changed in any run.

| Run | Verdict | Join max | Orphan stall p50 / max | New term max |
|---|---|---|---|---|
| `storm`: 30,000 sites redial in 20 s, channels stall, an owner loses power | No violation | 993 ms | 502 / 566 ms | 947 ms |
| `stalled_channel.toml --traffic-scale 0.002 --max-interactive-pps 8000 --seed 815` | No violation | 734 ms | | |
| `faults --seed 814`: 33 random faults in five minutes, one at a time: power loss or pause of a server or a ledger member, partitions, 2 s of delay, ledger disks at 20 operations per second | No violation | 995 ms | 532 / 802 ms | 1,135 ms |
| `faults` for 250 s: power loss, pause, two-way and one-way partitions, 2 s of delay, clocks set forward and back by an hour, power loss of the whole ledger, a server and a ledger member replaced with empty disks, and an owner's power loss while the ledger's disks do 100 operations per second | 4 orphans of that last owner missed the 3 s, with an earlier ledger client; the next two rows repeat that fault | 985 ms | 553 / 2,806 ms | 3,514 ms |
| `faults --seed 851` for 98 s: five owner crashes while the ledger's disks do 100 operations per second | No violation | 975 ms | 1,622 / 2,917 ms | 2,897 ms |
| The same with `--seed 852` | **42 of 8,791 orphans missed the 3 s** | 911 ms | 1,606 / 3,199 ms | 3,101 ms |

[many_hosts.md](many_hosts.md#gateway-faults-at-full-size) has runs with gateway faults.

**1,000 hosts.** `storm --traffic-scale 2 --seed 831` with 40,000 sites and 0.2 Gbit/s, on 964 site hosts (1 core,
`dialed_server_count = 4`), 24 server hosts (4 cores), 8 gateway hosts, 3 ledger hosts and the observer, with an MTU of 60,000.
30,000 sites redialed in 20 s, and then an owner of 1,668 bundles crashed. **One of 283,326 joins missed the 1 s, with 1,026 ms.**
Every other promise held. Orphans stalled for 537 ms at the median and 858 ms at most, and had their new term within 1,215 ms.

**Throughput.** `throughput` with an MTU of 60,000 between hosts, and site-facing datagrams within 1,500 bytes. No row has a violation.

In the first series each 8-core host runs one server (`workers = 3`) and its 625 sites, which dial only that server. Every
packet crosses the network between a 3-core gateway host and the server, but **site-facing datagrams stay on loopback, and 0.5% or
fewer are forwarded between servers.** The scenario is shortened to `dial_window_s = 7`, `warmup_s = 10` and `duration_s = 25`, with
`max_bundles = 40000`, and `--max-interactive-pps` is 20,000 times the scale.

| Servers, gateways | `--scale` | `--traffic-scale` | Offered Gbit/s | Delivered Gbit/s | Per server | Delivered down | Interactive delay p99 |
|---|---|---|---|---|---|---|---|
| 8, 14 | 0.125 | 2.233 | 16.75 | 16.3 | 2.04 | 95.8% | 475 ms |
| 16, 28 | 0.25 | 2.233 | 33.5 | 32.9 | 2.06 | 98.4% | 463 ms |
| 32, 56 | 0.5 | 2.233 | 67 | 62.9 | 1.97 | 94.2% | 840 ms |
| 32, 56 | 0.5 | 2.067 | 62 | 58.9 | 1.84 | 94.9% | 856 ms |

The rate per server at the largest size is 96% of that at the smallest. These runs are at the limit of the hosts' network, so
**none delivers 99%**: gateways dropped and counted the rest at full trunks. A server process used 1.1 cores and a gateway 0.3,
which is 1.2 Gbit per CPU-second without the kernel's work in interrupts; a server host's tunnel took 1.3 cores.

In the second series the sites have hosts of their own, two 2-core hosts per server, and dial all servers. Servers have 4 cores and
556 sites each, and `--max-interactive-pps` is 10,000 times the scale. These are offered loads that were carried, not limits.

| Servers, gateways | `--scale` | Gbit/s at `--traffic-scale 0.396` | Delivered down | Gbit/s at 0.576 | Delivered down |
|---|---|---|---|---|---|
| 9, 3 | 0.125 | 3.00 | 100% | 4.42 | 99.98% |
| 18, 6 | 0.25 | 5.89 | 100% | 8.46 | 98.5% |
| 36, 12 | 0.5 | 11.9 | 99.95% | Invalid by generator lag | |

Extrapolated, 60 Gbit/s in this layout takes about 180 such servers and 60 gateways.

**200 servers.** `storm` with `workers = 1`, up to four servers per host and 8 gateways, on 126 hosts with an MTU of 60,000. It had no violation.

| Servers | Control messages per join | Heartbeat messages per server and second | Join max | New term max |
|---|---|---|---|---|
| 24 | 6.8 | 200 | 993 ms | 947 ms |
| 200 | 10.3 | 200 | 992 ms | 917 ms |

**The ledger.** `ledger_benchmark --endpoints ...` with 24 clients, against five members on 6-core hosts with their own disks,
sustained 14,720 commits per second of 15,000 offered for 2 s, with a p99 of 75 ms. A burst of 30,000 ran at 27,200 per second.
A redial needs one commit, or two if its confirmation takes over 200 ms, so 15,000 redials per second leave little margin.

## What one machine cannot show

| Case | Outcome |
|---|---|
| `owner_crash.toml --traffic-scale 0.05` with all 40,000 sites interactive | Valid in two of three runs, with a control thread that woke half as often. Those lost nothing upstream, and orphans stalled for 614 ms at the median and 967 and 1,347 ms at most. In the third, the last dials saturated the machine, and 142,000 upstream packets were lost and counted. |
| `fast_dial.toml`: 30,000 sites in 5 s | Invalid, with late joins. A join costs about 3 ms of CPU, so 6,000 a second exceed the machine. It passes at `--scale 0.2`, and in the simulator. |
| `gateway_faults.toml` and `gateway_and_owner_crash.toml` with 40,000 sites on two gateways | Invalid in one run each, by generator lag while half of the sites change their term. The longest stalls were 1.7 and 1.9 s. |
