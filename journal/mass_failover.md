# A third of the servers, or a zone, fails under 40,000 sites

## The questions for separate hosts

One machine carries 40,000 sites only in dilated time, which speeds up etcd and hides every wait for a CPU. The simulator charges no time for a step.

1. What do the last orphans of a third of the servers, and of a zone, wait for in real time?
2. Do 40,000 sites on 24 servers keep every promise in real time, through the redial storm, the stalled channels, the owner's crash and those two failures, at the highest load that the hosts carry?

The fewest hosts for that are one per server, gateway and ledger member, and enough site hosts to keep the generator's schedule.

## Answers

| Question | Answer |
|---|---|
| Every promise through the storm, the stalls, an owner's crash and a third of the servers | **Yes at 1.9 Gbit/s,** in a valid run. At 3.8 Gbit/s, a valid run had 61 late resumptions after the third's crash. |
| Through a zone's crash | **At 0.13 Gbit/s in most valid runs, and not in all.** No run with more load was valid. [Violations](#violations) has the causes. |
| A third's orphans within 1.5 s | **Missed under load.** 99% are, in every run up to 1.9 Gbit/s. The last took 1.2 to 1.6 s when nearly idle, and 1.6 to 1.9 s at 1.9 Gbit/s, which is no better than before. |
| A zone's orphans within 2.5 s | **Met in 4 of 5 valid runs** with all changes, at 1.95 to 2.95 s. On the same hosts it was faster than the old code in all five pairs. |

The former 3.04 s of a third did not recur with the old code either, which took 1.5 to 2.1 s here. Earlier changes and other hosts explain that.

## Method

Real processes in real time, on 61 virtual machines: 4 cores for each of 24 servers (2 workers), 6 Geneve gateways, 5 ledger members and 24 site hosts. The sites dial the servers' own addresses.
The scenario is `many_hosts_storm.toml` with `max_bundles = 3600` and 5% of interactive sites, under `--traffic-scale`. After its redial and stalls, one owner crashes at 62 s and returns, and servers 0 to 7 crash at 75 s.
Shorter runs have only the last crash. A zone run has 32 shards, one core, and three zones that are 30 ms apart with 0.1% of loss; 12 servers, 3 gateways and 2 ledger members crash.

A crash is SIGSTOP, which each host applies by itself at the run's time, and is declared 10 ms early. The network is tunnels in user space, which use the hosts' CPUs, and the hypervisor withheld 4 to 16% of a server's time.
Each of six sets of hosts had its own noise, so only runs on one set compare. A site host that lagged in a trial run was left out afterwards. The traces came from log lines that are not in the product, and so did switches for
each change. It took 315 core-hours.

## The table

Before is a5bb3fb0 and after is 55e838e8, on the same hosts. The first eight rows are two runs at 1.9 Gbit/s, and the last two are runs at 0.13. All four were valid, with no violation. The columns and limits are those of
[where_the_time_goes.md](where_the_time_goes.md) and [zone_power_loss.md](zone_power_loss.md). A zone's shares include its stopped hosts.

| Phase | | Took | Limit | Servers done: half, 90%, last | One site: median, p99 | Worker: user, kernel, queued, asleep | Ledger: CPU, disk | Waiting for (medians) | Why the last were last |
|---|---|---|---|---|---|---|---|---|---|
| 40,000 dial in 20 s | Before | 20.19 s | 20.03 s | 20.09, 20.17, 20.19 s | 80, 201 ms | 7, 8, 8, 78% | 40, 44% | The schedule; the commit 48 ms | No tail |
| | After | 20.10 s | | 20.08, 20.09, 20.10 s | 76, 167 ms | 6, 7, 6, 80% | 39, 47% | 50 ms | |
| 30,000 redial in 20 s | Before | 20.49 s | 20.06 s | 20.13, 20.37, 20.49 s | 134, 222 ms | 7, 8, 7, 78% | 32, 34% | The schedule; the commit 101 ms | Commits of up to 473 ms |
| | After | 20.28 s | | 20.13, 20.25, 20.28 s | 131, 231 ms | 7, 7, 7, 79% | 29, 34% | 104 ms | Up to 293 ms |
| An owner of 1,665 crashes | Before | 0.94 s | 0.34 s | 0.79, 0.87, 0.94 s | 444, 721 ms | 8, 9, 8, 76% | 21, 16% | The eviction 304 ms, the commit 81, the term 55 | The site's next probe, probably an idle one's keepalive |
| | After | 0.91 s | | 0.80, 0.91, 0.91 s | 487, 778 ms | 9, 8, 8, 76% | 18, 16% | 333, 92, 58 ms | The same |
| 8 of 24 crash, 13,850 orphans | Before | 1.61 s | 0.77 s | 1.39, 1.56, 1.61 s | 750, 1,237 ms | 11, 11, 11, 68% | 32, 20% | 309, 293, 65 ms | The search: 61 of the slowest 139 had two channels. |
| | After | 1.87 s | | 1.61, 1.79, 1.87 s | 844, 1,466 ms | 11, 11, 11, 66% | 34, 25% | 332, 240, 146 ms | The slowest 1% waited 614 ms for the eviction and 819 for the commit. |
| A zone crashes, 20,000 orphans | Before | 2.40 s | 1.7 s | 2.20, 2.28, 2.40 s | 1,622, 2,376 ms | 6, 6, 8, 80% | 20, 10% | 541, 459, 289 ms | Two evictions at 1.26 s |
| | After | 2.04 s | | 1.89, 1.97, 2.04 s | 1,303, 1,851 ms | 7, 6, 8, 79% | 21, 9% | 516, 532, 122 ms | The last eviction was at 0.79 s, and the ledger's queue followed. |

The last orphan's term in seconds, in alternating runs. A semicolon separates sets of hosts, and a star marks an invalid run.

| Failure | Before | After |
|---|---|---|
| 8 adjacent servers, nearly idle | 1.48 | 1.22 (an early version); 1.42 without a pair |
| 8 scattered servers, nearly idle | 1.64; 1.62 | 1.45; 1.57 |
| 8 adjacent servers at 1.9 Gbit/s | 1.61, 2.09\*, 1.54 | 1.87, 1.85\*, 1.63 |
| A zone | 3.19\*, 2.55, 2.51; 2.40, 2.97\* | 2.51\*, 1.95, 2.22\*, 2.41; 2.04, 2.73\* |
| A zone, without a pair | 2.80 | 2.95, 2.28, 3.37\*; 5.44\* on a set whose site hosts lagged by 289 ms |

A version without the last two changes below took 4.80\*, 2.94 and 2.53 s, against 2.67 and 2.67\*, on a set with one very slow server. Some runs before 55e838e8 also had the first three failed attempts.

## What the orphans wait for, and each change's own gain

The ledger commits 19,000 to 28,000 orphans a second in one room, and 15,000 to 25,000 between zones. That is 0.5 to 0.7 s for a third, and about 1 s for a zone. The runs are too noisy to time one change, so each is judged by what it acts on.

| Wait | Change | Its own gain |
|---|---|---|
| The first orphans' load [extends the other evictions' timeout](bugs/ownership/orphans_postpone_other_evictions.md). | A silence that precedes an eviction keeps its extension. | Simulated, from the first eviction to the last in five racks: 700 to over 1,450 ms without it, 200 to 400 with it. A zone's last eviction on real hosts, with the next change: 1.0 to 1.6 s before, 0.7 to 1.35 after. |
| Awards time out after 50 ms while their winner reads the burst. | 50 ms more per 200 open auctions, up to 300 | A zone's timed-out awards: 1,500 to 2,900 before, 0 to 360 after |
| Second coordinators take the ledger's queue for the first one's failure. | With 256 open auctions, any coordinator's progress defers them. | Their awards: 1,900 to 4,900 before, mostly under 400 after. With the previous change, conflicts fell from 2,000 to 3,600 to under 200. It costs 85 ms in the simulator, whose zone has no such conflicts. |
| Repeats use up [the budget of a search's new ports](bugs/ownership/search_ports_dropped_in_mass_failure.md). | Repeats have their own budget first, and the burst is 16,000. | Simulated zone: 2,027 to 1,944 ms. It adds 45% of requests, which may be why the loaded runs gained nothing. |
| An idle site starts its search 500 ms late. | It changes its ports 150 to 275 ms sooner, unless its owner is late. | Simulated, 8 scattered servers: 1,576 to 1,429 ms |
| A new monitor starts an inherited target's clock anew. | The survey's silence counts. | Simulated, in one of the five racks: 700 to 400 ms |
| Searches [starve a slow winner](bugs/ownership/searches_starve_slow_winner.md). | At most 512 between two polls | Its eviction did not recur, but neither did that host. Not timed. |

No later run evicted a live server, and the script of [the redial storm on busy workers](late_workers.md) held in its one run. No message or record changed.

## What failed

| Attempt | Result |
|---|---|
| No reply to an orphan's stall report, which causes bursts of probes | 2% fewer datagrams in the simulator, and no difference on real hosts. Dropped. |
| One request per port in 200 ms under load | 6% fewer control messages, because a search changes its ports as often. Dropped. |
| The idle site's second port after 125 ms | 1,335 ms instead of 1,429, but that port asks for relayed replies, which worsen an overload. `TheFirstPortChangeRequestsNoRelay` failed. Dropped. |
| At most 2,400 commits in flight in the group, to keep the leases below | Three invalid runs on the noisiest hosts. Shards lacked a lease for 12 and 104 s in total, against 72 without it. The commits took 3.5 s instead of 2.3, with one member's CPUs half withheld. Not adopted, and not settled. |
| The guess that the conflicts were the tail | They were a tenth of the commits. The tail was the late evictions, and then the leases. |

## Violations

| Run | Violation | Cause |
|---|---|---|
| 3.8 Gbit/s, valid | 61 stalls of up to 4.8 s after the third's crash | The 16 remaining hosts' network was saturated. For 4 s, heartbeats took up to 620 ms while the control threads used 15% of a CPU. It ended by itself. That load is above what those hosts carry after the crash. |
| Zone, valid, one run each of the old and the new code | 1,732 and 1,181 uncounted packets | In the traced runs, some shards had no standby in the other zone, and read their addresses from the ledger for up to 0.9 s. The lab's core routes by the ledger's holder, and not by its announcement, so it sent them packets meanwhile: `unknown_destination_packets` was 2,299 in the first. Open, in the lab. |
| Zone, valid, three runs | 3 to 44 stalls of just over 3 s | The last orphans were at one slow server in a run of the old code and one of the early version. In the run with all changes, the leases lapsed as described below. |
| That last run | One join of 1,087 ms | Not traced |
| 2.9 and 1.9 Gbit/s, invalid | 1 and 44 late resumptions, 9 uncounted packets | The first site's host lagged. The six examples of the second run share one site process and its one stream to the core. |
| Zone at 0.7 Gbit/s, invalid | 4 older epochs, 26,495 packets out of order, 3,478 acknowledged and lost | The one core's host was overloaded before the crash: a quarter of its packets never arrived, calls took 11 s at p99, and gateways kept handing shards over for `core path down`. Order across a handover assumes 30 ms to the core. No single packet was traced, so the lab is the likely cause, and not a proved one. |

## What stands in the way

1. **The leases lapse after a zone's crash.** With half of the servers gone, a holder renews its 500 ms by reading the ledger, one read at a time, and each read first creates a watch. Behind the orphans' commits, requests took 110 to 190 ms at the
   median and up to 850. In three traced runs, shards lacked a lease for 46 to 76 s in total after the first second, and the median orphan waited 0.3 to 1.2 s from its commit to its term. Overlapping reads would tolerate twice the delay. Not tried.
2. **Those lapses then move 6,000 to 19,000 bundles for nothing,** about 3 s after the crash, in over half of the zone runs of both versions. `TrunkMonitor` still has the first lapse's stalled time, and its limit falls with the overload extension.
   A short second lapse therefore counts at once, before the peers' reports of a steady shard have expired. Not changed, and no test shows it yet.
3. **A monitor that inherits a target counts a noisy host's extension twice,** once before its survey and once after. Seven adjacent failures on the ring gave two evictions at 1.35 s.
4. **Waiting sites send 250,000 requests a second,** and the servers cannot tell them to wait. That needs a new reply, and new agents.
5. After one zone run, a holder changed one shard's standby every 0.3 s until the end. Not traced.
