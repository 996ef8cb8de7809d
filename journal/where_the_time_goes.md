# Where the time goes

## The questions for separate hosts

One 32-core machine carries the peak only in dilated time, which hides the ledger's speed and every wait for a CPU. In real time it shares
its CPUs, clock and disk between 24 servers and the generator, and 30,000 dials in 5 s already take 25 of its CPUs (`join_cost.md`).

1. With 40,000 sites and 24 servers that have their own CPUs and disks, what do the redial and the owner's crash wait for?
2. What breaks first when they are pushed: 30,000 dials in 5 s or 1 s, and a third or nearly half of the servers lost at once?

The fewest hosts for that are one per server, gateway and ledger member, and enough site hosts to keep the generator's schedule.

## Method

**Separate hosts:** 84 virtual machines with 238 cores, in real time, at abe8f59c built with `-O3`. Each of 24 servers (2 workers), 6 Geneve gateways and 5 ledger members had 4 cores,
and 48 hosts of 2 cores ran the 40,000 sites, which dialed the servers' own addresses. The scenario is `many_hosts_storm.toml` with `max_bundles = 3400`. The machines' network is
tunnels in user space, with a round trip of 2 ms and about 1 Gbit/s per pair, so the traffic was 1 to 2 Gbit/s and not 60. A crash is SIGSTOP, which is silent. Its time is known to about 0.1 s.
`stackbond-lab merge` computes the figures (`phases`), from the sites' records, a watch of the ledger, and the kernel's accounting of each thread, sampled every 100 ms.

**The whole traffic:** one 32-vCPU machine in [dilated time](time_dilation.md), with plain IP and an MTU of 1,500. No set of machines here carries 60 Gbit/s in real time.
[peak_runs.md](peak_runs.md) has those runs.

## The table

"Servers done" is when half, 90% and all of the servers had started their last site's term. The shares are those of a server's threads up to that 90%. "Kernel" is mostly
sending and receiving. Servers use no disk.

| Phase | Took | Limit | Servers done: half, 90%, last | One site: median, p99 | Worker: user, kernel, queued, asleep | Ledger: CPU, disk | Waiting for | Why the last were last |
|---|---|---|---|---|---|---|---|---|
| The peak through all faults (P): CPU time per Gbit | 1.67 s; 1.36 s on an idle machine without faults | 0.37 s | A stream has no end. Workers' load: median 0.82, 90% 0.89, most 0.93 CPUs | A call's added delay: 9, 39 ms | 38, 41%, and 21% idle | 5% of all CPU time, no disk | Nothing: it computes. Servers take 54% of the time, gateways 29% and their interrupts 12%. | No tail: the busiest worker has 14% more load than the median. |
| An owner of 1,673 crashes at the peak (P) | 0.63 s | 0.34 s | Sites, not servers: 0.28, 0.32, 0.63 s | 283, 397 ms | As above | | The silence timeout | Not traced |
| 40,000 dial in 20 s (A) | 20.17 s | 20.03 s; one site 34 ms | 20.07, 20.09, 20.17 s | 69, 180 ms | 5, 7, 6, 82% | 38, 42% | The sites' schedule. One site waits 41 ms for its commit, and 27 ms for the answer. | A slower machine: the last server had fewer sites than the mean. |
| 30,000 redial in 20 s (A) | 20.24 s | 20.06 s; one site 58 ms | 20.14, 20.15, 20.24 s | 125, 434 ms | 6, 8, 6, 80% | 25, 24% | The schedule. One site waits 95 ms for its commit, which a busy client defers by up to 45 ms. | The same server |
| 30,000 redial in 5 s (B) | 6.42 s | 5.06 s | 6.38, 6.42, 6.42 s | 164, 397 ms | 7, 9, 9, 75% | 32, 29% | The schedule, and commits: 123 ms | One site host stalled; the late joins that the report lists are all its own. |
| An owner of 1,669 crashes (A) | 0.92 s | 0.34 s | 0.68, 0.76, 0.92 s | 328, 688 ms | 7, 10, 7, 76% | 12, 6% | The eviction, then commits: 94 ms | The slowest 1% took 467 ms from commit to term, against 65. |
| The same (C) | 1.06 s | 0.34 s | 0.90, 0.95, 1.06 s | 774, 913 ms | 6, 8, 6, 80% | 14, 10% | The eviction: 637 ms | Two-channel sites: 12 of the slowest 17, and 19% of all |
| 8 of 24 crash, 13,375 orphans (B) | **3.04 s** | 0.77 s | 2.50, 2.77, 3.04 s | 979, 2,212 ms | 13, 15, 13, 59% | 25, 14% | The eviction: 301 ms, but about 1 s for two servers. Commits: 422 ms, p99 1,384. | Two-channel sites (82 of the slowest 134) searched for a live address for up to 2 s. |

The limits count the work that no design avoids. The peak's is the review's roofline for kernel sockets, 2.7 Gbit per CPU-second: encryption, copies, logic and
the kernel's work per socket buffer, each measured alone. A dial is one round trip of DSL (24 ms) and 10 ms for a bid, a commit and the fence; a redial needs a second round trip.
A crash is the silence timeout of 250 ms, the orphans' commits at etcd's measured burst rate of 27,200 a second, and one round trip.

**The figures of separate hosts explain, and prove no promise.** None of those runs was both valid and free of violations:

| Run | Load | Verdict |
|---|---|---|
| P | 60 Gbit/s offered, dilated 32 times, beside other work | Valid, with no violation. An owner and a gateway crash, channels stall, and 30,000 sites redial in 10 s, so 47 Gbit/s arrive on average. |
| A | 2.0 Gbit/s | No violation. Invalid: one site host lagged by 20 ms at p95, which is the limit. |
| B | 1.1 Gbit/s | Valid. 100 late joins, and 5 late resumptions. |
| C | 1.0 Gbit/s | No violation. Invalid: 30 ms of lag. |
| D, like C without the five slowest site hosts | 1.0 Gbit/s | Invalid: another host lagged by 85 ms. 10 late joins. The crash took 1.27 s. |
| 30,000 redial in 1 s, and in 2 s | 1 Gbit/s | No report: the site hosts ran out of ports or descriptors. The crash of 12 servers that followed is therefore unmeasured. |
| The first | 0.1 Gbit/s | My mistake: 32 shards with a core on each gateway's host. The lab now refuses that. |

## What it says

**The data plane computes, at 3.7 to 4.5 times its limit,** evenly over the machines, and over half of it in the kernel. So each packet must cost less: fewer trunks, fuller batches and
one pass of BPF. That is the next speed work, from the [baseline](lab_baseline.md).

**The control plane waits, and does not compute.** No role's threads were busy for over 30% of any phase, on average. The target's redial takes 1.01 times its limit, and its crash 2.7 to 3.7 times. So the
work is in coordination:

1. **A site tried the sorted addresses in order,** and a rack or a zone has adjacent ones. Each attempt now crosses the golden section of the list. With 12 of 24 servers lost under
   4,000 sites, the last orphan's term went from 2,618 to 1,480 ms, and p99 from 1,999 to 1,368 (simulated, one seed). A random order was rejected on paper: it needs
   7 attempts once in 128, and this order never needs more than 4. Sites behind one anycast address are not affected.
2. **A server whose monitors failed with it waits for the ring to form again.** A monitor that misses a target now asks a sample of all members at once.
3. **A noisy host extends the silence timeout.** The eviction took 0.48 to 0.64 s in three of four runs with one crash, against the timeout of 0.25 s. The likely cause is the extension of 8 times the
   slowest recent heartbeat. Not changed.
4. **The commits of a mass failure have a tail of 1.8 s,** with etcd a quarter busy. That run had 6,908 conflicting commits, against 789 to 3,924 in the others. My guess is that
   awards time out after 50 ms while a winner works through 835 of them. Not traced, and not changed.
5. **Above 6,000 dials a second, lateness feeds itself.** Each repeat of a late join leaves from a new port, up to 13 in its first second. At 15,000 a second that exhausted the site hosts' sockets. It would also
   fill a carrier's NAT. Not changed.

In every run, 5,052 to 11,231 of about 285,000 joins were first refused with `timeout`, and accepted up to 3 s later. The dilated run had none.

The cluster took 77 core-hours.

## After cells, batches and the gateway's one pass

The peak of a review's `peak.toml` on an idle machine with 32 CPUs, dilated 6 times, in three alternating runs. All six delivered everything with no violation. The baseline a97a3ae0 has 6 threads per gateway, and 145f81bc has 4.

| | a97a3ae0 | 145f81bc |
|---|---|---|
| Gbit per CPU-second; the limit is 2.7 | 0.745, 0.844, 0.792 | 1.036, 1.032, 1.085 |
| OpenVPN, just after the run | | 1.098, 1.113, 1.067 |
| CPU-seconds in 4 s, medians: servers, gateways, their interrupts, etcd | 156, 99, 50, 2.2 | 132, 67, 32, 2.0 |
| CPUs of a worker: half, 90%, the busiest | The busiest: 0.83 to 1.03 | 0.66, 0.73, 0.71 to 0.82 |
| CPUs of a gateway thread | The busiest: 0.77 to 0.84 | 0.70, 0.76, 0.83 to 0.92 |
| A worker's time: user, kernel, queued, asleep | | 42, 25, 14, 19% |
| A gateway thread's | | 24, 45, 15, 16% |
| A call's added delay: median, p99 | 9.3, 16.4 to 16.8 ms | 9.3, 17.7 to 17.8 ms |

**The gain is 1.31 times, and the goal of 1.5 is missed.** So are OpenVPN's figure, the limit of 0.8 CPUs (which [five gateway threads](figures_of_0_4_0.md#gateway-threads) meet), and the guard on the calls' p99, which is 1.1 ms worse. Nothing uses a disk or waits for a peer, and the busiest thread has at most 30% more load than
the median. So each packet must still cost less. Servers now take 57% of the time, and 63% of a worker's is its own logic, which has no single large part ([batch_level.md](batch_level.md)). Cells
send more datagrams through tunnels, and what that costs the servers was not measured alone. [zone_power_loss.md](zone_power_loss.md) has the phases of a zone's failure.
