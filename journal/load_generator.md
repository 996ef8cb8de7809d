# The load generator

## Problem

40,000 production agents and their 160,000 emulated channels must run on the same 32 vCPUs as 24 servers, and a late
generator must never produce a pass. All figures are measured on real processes, on a 32-vCPU EPYC guest that other
builds and tests were using, so they compare only within a table.

## Design

- Sites are sharded over threads. A thread has one socket with `IP_PKTINFO` on an AnyIP route, so each channel has its own
  source address. A new source port or a NAT rebinding is a new address.
- A thread is also the core for its own sites, so the checker needs no locks. One thread reads the gateways' packets and
  passes batches on. Steering with `SO_REUSEPORT` would avoid that copy, but the kernel steers a GSO batch as a whole, and
  a gateway's batches mix bundles. One gateway per thread would shrink the trunks' batches and so distort the efficiency
  figure. Neither was built.
- Downstream packets that are due in one iteration leave in order of size, because only equal sizes share a GSO batch.
  They get their identifiers after that sort, so the order that is checked is the order that was sent.
- Each bulk TCP site has two namespaces with one TUN device each, so it belongs to one thread and needs no routing.

## What was tried

The first 40,000-site run (`bid_flood`, 5% of the traffic) saturated the machine at about 25,000 sites.

**Copies.** The top entries of the profile were functions that only copy a packet. libstdc++ 12 compiles
`std::ranges::copy` from const bytes to a loop: one byte per iteration at `-O2`, 16 at `-O3`. The servers had the same
copies. After `copy_bytes()` those entries left the top of the profile; the gain was not timed separately.

**Cache and TLB misses.** 10,000 sites with 300,000 packets per second, 6 servers, 14 CPUs. The generator had 4 threads,
too few on purpose, so its CPU time barely moves and the lag shows the gain. Two alternating runs each; each row includes
the rows above. All of these runs were invalid by the lag limit, so they rank the variants and are no result for the service.

| Variant | Generator CPU s | Lag p50, ms | Lag p99, ms | Server CPU s |
|---|---|---|---|---|
| Before | 56.2, 57.7 | 9.2, 19.2 | 195, 151 | 27.6, 28.3 |
| Events checked in buckets of neighboring sites | 55.8, 57.0 | 7.9, 7.4 | 129, 128 | 28.3, 28.8 |
| Agent state prefetched as a whole | 54.4, 55.8 | 4.7, 4.4 | 124, 128 | 28.5, 28.9 |
| Huge pages for all processes (glibc tunable) | 50.9, 52.9 | 0.68, 0.64 | 48, 104 | 26.6, 27.6 |

The guess was that the first two would save a third. They saved about 3% of CPU time. Afterwards the profile is flat,
except that `sendmmsg` takes 33%: every upstream datagram has its own source address, so none shares a GSO batch, and the
send includes routing and the delivery to the server's socket.

**Huge pages have a price.** In this guest the first touch of 1 GiB took 3.9 s with huge pages, up to 11 ms for one page,
and 0.64 s without. One run had a lag of 460 ms while its heap grew. The first implementation executed the program again
with the glibc tunable (commit a0b0353); jemalloc replaced it (cb8d573), and each thread now touches its heap before time 0.

That touch had no effect at first. The freed blocks merged into one extent, and jemalloc maps new memory instead of splitting an
extent of over 64 times the request. During 3,000 dials per second, single threads spent a fifth of their time in page faults. With
`lg_extent_max_active_fit:63` the profile has none, and the largest lag of that run fell from 510 to 131 ms (one pair of runs).

**Priority for the generator.** With nice -10 on the generator threads, a join storm on the loaded machine collapsed: the
sites sent 69 million datagrams, the servers read 6 million, and 32 servers were evicted. An earlier run without it,
under less outside load, had connected all sites, so the priority was not shown to be the cause, but it did not keep the
generator on schedule either. It was dropped. Only the gateways get a higher priority.

**Wrong guess about `nice`.** With scheduler autogroups it has no effect between sessions. Builds at nice 15 and
simulator batches took their full share of the CPUs during the first 40,000-site run, which collapsed.

## Sizing

Five threads were saturated by 300,000 packets per second, so the default is one thread per 45,000. One gateway used 0.4
to 1 CPU for the same rate, and a full core port invalidates a run, so the default is one per 250,000. Extrapolated,
`owner_crash` with 5% of its traffic needs 16 to 20 CPUs for the generator and as many for the servers under that outside load.

## The lag limit

Lag is weighted by time, not by iteration, because a late thread makes few iterations. A limit on p99 would fail a 15 s
run for one 200 ms preemption, which a shared CI machine produces. The limits are therefore 20 ms at p95 for each thread,
and 500 ms, half of the join limit, at any time.

## 30 Gbit/s on one machine

These figures are from an idle 32-vCPU EPYC guest, one run each, of `efficiency.toml` cut to 24 s. Runs of one build differ by up to 20%
there, so only the changes of validity are certain.

| Step | Result |
|---|---|
| Before, 15 Gbit/s on 14 threads | 9.9 CPUs: 3.9 in the kernel, of which 1.2 for the gateways' rings. No function above 5%. |
| The same on 8 threads, to find the limit | Invalid: 33 ms at p95 in the worst thread, although the median of all was 2.4 ms. |
| Sites divided by their packet rates; the checker's ring; labels in the timers | Valid on 8 threads: 9 ms at p99, 20 ms at most. These were not timed separately. |
| 30 Gbit/s on 16 threads | Invalid. 0.5 CPUs cleared new pages, so the heap that is touched beforehand now grows with the traffic. |
| 30 Gbit/s on 17 and on 19 threads | Valid, with 15.3 and 14.6 CPUs. |

The division of the CPUs then decides the delivery. The generator kept its schedule in each of these runs:

| Generator threads, gateways | Delivered down | Interactive delay p99 |
|---|---|---|
| 18, 4 | 99.0% | 139 ms |
| 18, 5 | 95.9% | 264 ms |
| 18, 6 | 87.6%, and two late joins | 274 ms |
| 17, 5, which is now the default | 100% | 24 ms |
| The same for the whole 60 s, with 0.44 CPU-seconds of the generator per Gbit | 100% | 22 ms |

The guess had been that the cost per packet was the limit. It was the busiest thread: with Zipf's demand and sites taken in turn, one
thread has an estimated 12 to 17% more than the mean.

Two changes gained nothing. Wider buckets of sites in the checker doubled its time, from 0.22 to 0.50 CPUs, which showed that its hash
tables were bound by cache misses; a ring of recent packets with a prefetch replaced the buckets. Comparing each payload with its source
instead of hashing it took 3.9% of the profile against about 3%, because the time is the load of a cold packet.

## Order at the core

Each gateway had its own socket at the core. After a shard's move, a late reader could take the new holder's packets first, and the checker
reported `sequence_order`. Emptying the previous gateway's socket at each change did not cover a batch that was already read. Kernel
timestamps would cost the deployment a clock reading per packet. Now all gateways write to one socket or ring, which one thread reads:
0.15 CPUs at 15 Gbit/s. With plain IP that thread first used a packet socket, took 0.65 CPUs, and lost packets when it had to share a CPU.

## The gateways' receive interrupts

The lab charged the whole `sendmmsg` of the core to the gateways. For 15 Gbit/s of plain IP on six gateways:

| Source | CPUs |
|---|---|
| The send calls, in an earlier run | 4.55 |
| BPF programs on `softirq_entry` and `softirq_exit`, during those calls | 2.34 |
| `perf record -g`: below `net_rx_action`, without the servers' IP input | 2.28 |
| `/proc/stat`: all softirqs of the generator's CPUs, which include the servers' and part of the programs' own cost | 3.13 |

The kernel has no `CONFIG_IRQ_TIME_ACCOUNTING`, and `/proc/stat` cannot tell the receivers apart, so the lab uses the programs. They cost
the generator 0.27 CPUs and the gateways 0.07. The lab raises one softirq per packet, where a network card handles up to 64 in one.
