# The gateway's cost with plain IP

## Problem

At the [baseline](lab_baseline.md), gateways and their receive interrupts took 41% of the peak's CPU time. The aim was half of that cost.
**It is missed:** a packet costs 0.8 times as much with equal threads and trunks, and about 0.7 times with the peak's new ones.

## Method

All figures are from real processes on AMD EPYC virtual machines of family 25. A cost is in ns per downstream packet, with its 0.35 upstream packets.

- **Profile:** `perf` of `stackbond-lab run` in dilated time, on 5 CPUs of a busy machine, one run each. Such runs differ by 10%.
- **Sliced:** a throwaway patch drew a random set of variants every ten iterations of each gateway thread, and logged the thread's CPU clock and packets. A regression
  over 1,200 slices gives each variant's own effect, ± 16 ns. The lab had four threads with the peak's load and 12 trunks each, at about 3,000 ns.
- **Idle:** three alternating runs on a machine with 32 CPUs that ran nothing else.

## Changes

| Change | Own gain, ns | Method |
|---|---|---|
| A packet without offloads goes to its ring in one BPF pass, and a Bloom filter spares it the lookup of reserved addresses | 1,460 to 490 in the interrupt | Profile |
| The deadline filter sends 64 upstream packets per system call | 1,290 to 800 | Profile |
| 20 per call instead of 64 | 95. 12 and 24 differ by 19, so it is 16. | Sliced |
| A TCP aggregate reaches the ring whole, and only the thread splits it | The interrupt of the TCP workload, without GRO itself, takes 0.43 times as long. The thread pays a sixth of that saving. | Profile |
| A busy thread polls an idle shard every 12 ms | 33, with 16 idle shards | Sliced |
| The same for a steady holder or standby | Not measured alone. Their polls were about 5% of a thread with 32 of them. | Profile |
| A busy thread leaves its rings readable, so the kernel raises no wake-up interrupt | 22 in the thread | Sliced |
| Prefetch an account's rows before it is replicated | Not measured alone. Those misses were 3% of a thread with 5,000 light sites. | Profile |
| Four threads per gateway instead of six | Not measured alone. The busiest needs 0.79 CPUs, so three do not suffice. | Profile |

Together, on the idle machine, commit a97a3ae0 against 01e8b2f4:

| Command | Before | After |
|---|---|---|
| `gateway_bench --down-gbps 12 --threads 4 --trunks 12 --core-threads 6 --owner-threads 6`: Gbit/s per core | 2.51, 2.40, 2.30 | 3.01, 3.33, 2.99 |
| Its cores: process | 3.19, 3.14, 3.13 | 2.71, 2.53, 2.77 |
| Its cores: interrupts | 1.94, 2.22, 2.48 | 1.57, 1.34, 1.54 |
| `gateway_bench --down-gbps 3 --threads 1 --trunks 12` | 2.67, 2.27, 2.61 | 2.69, 3.18, and an invalid run in which the fair share dropped 1.9% |
| `bench/tcp_efficiency.py`: Gbit per CPU-second, with the servers | 0.766, 0.739, 0.794 | 0.802, 0.856, 0.850 |

The other workloads of `bench/scale_runs`, against d96dc3d8. They include the servers' own changes and the cells. **Each misses its goal of 1.3 times,** as TCP does with 1.11.
`light_sites` was not compared.

| Case | Gbit per CPU-second before | After | Times | Median CPU-seconds: servers, gateways, interrupts |
|---|---|---|---|---|
| `six_servers` | 0.892, 0.905, and 0.836 with 96.6% delivered | 1.016, 1.013, 0.963 | 1.14 | 82, 56, 32 to 79, 47, 22 |
| `upstream_heavy` | 0.741, 0.707, 0.692 | 0.927, 0.881, 0.865 | 1.25 | 14.1, 11.7, 1.5 to 12.3, 8.6, 0.9 |
| `small_packets` | 0.085, 0.084, 0.082 | 0.111, 0.107, 0.104 | 1.28 | 14.2, 5.3, 5.2 to 11.6, 4.4, 3.1 |

The last two ran beside each other, on 16 CPUs each.

## Decisions

- **The batch runs inside the deadline filter.** The first packet takes the packet socket. The filter overwrites it with each further one, checks the deadline, and sends a clone through
  the qdisc, whose result it records. A single packet takes the old path, a bypassed filter is still detected, and no device is added. The review's patch used a filter on
  the loopback device, and had no result per packet and no IPv6.
- **The kernel decides which aggregates stay whole.** A BPF program cannot see a fixed IPv4 identification or the meaning of CWR, and guessing them
  [changed packets](bugs/core_port/gateway_changes_offloaded_packets.md). A second TUN device offers only plain TCP segmentation, so the kernel splits everything else. IPv6 could skip that pass, for
  an estimated 1%. UDP aggregates are split by the kernel as before.
- **`core_port.md` was wrong that no program can detect a partial checksum.** The other three states each make some helper succeed.
- **The batch of 16 is tuned on virtual links,** which free each buffer on the sender's CPU. A card frees them later, and may prefer 64.

The port's tests for batches, aggregates and drop checks pass on Debian's Linux 6.1 under QEMU, with the unit's capabilities.

## What gained nothing

All are sliced. A positive value is a loss.

| Attempt | ns |
|---|---|
| Read 4 or 24 KiB of the ring per batch, instead of 8 | -4, +5 |
| Prefetch the ring into the L2 cache only, or non-temporally | +88, +1 |
| Prefetch the trunk's buffer | -9 |
| No `TCP_WINDOW_CLAMP` per read | -5 |
| Write small upstream packets first, so that their buffers stay small | -36 with batches of 64, and -13 with 12 to 24. A deadline could then expire an earlier packet after a later one. |
| Trunk messages of 30 KB instead of 60 | +183, or 6 µs per message |
| Write to the trunks only in every second iteration | -81, for 1 ms more delay |

**Wrong guess:** I expected most from fuller trunk messages. With cells, a trunk gets 48 KB per iteration, so they are nearly full, and the last row bounds the gain. Half of the iterations
have a call's packet for each trunk, which must not wait, so a rule that spares calls would gain about 40 ns. It was not built.

The first two versions of the TCP benchmark were wrong. Receive packet steering has no effect on a macvlan device, so one measured no interrupts. The next paid 12 µs for an
interprocessor interrupt per aggregate. The present one still charges the core's forwarding and the sites' router to the deployment, which hides part of any gain.

## The distance to the roofline

A profile of the whole peak with 24 gateway threads, dilated 28 times, with batches of 64 and a poll of every shard in each iteration. The bound is the review's for kernel sockets, on a faster CPU.

| Step | ns | Bound |
|---|---|---|
| Receive interrupt: the program 725, of which the bundle's slot is about 270 and the copy 160; the rest is the kernel's | 1,140 | 1,000 |
| Trunk system calls, with the owner's TCP input | 890 | 330, half of the trunk's 650 |
| Upstream writes, with the core's input of 300 | 790 | 450 |
| AES-GCM and copies | 390 | About 300 |
| Logic and wake-ups | 970 | About 200 |
| Total | 4,180 | About 2,300 |

The logic is flat: no function exceeds 100 ns, and most of it is cache misses, because each iteration streams more than the L2 cache holds. These remain, with estimates:

| Option | ns | Why not yet |
|---|---|---|
| `vmsplice` of sealed messages, without the kernel's zeroing and copy | 120 | Only the trunk's credits tell when a page is free, and they are above the transport. |
| A ring per receiving CPU | 0 to 300 | The review measured nothing. With six senders on the idle machine, an interrupt took 1,350 ns, so contention may matter there. A flow that changes its CPU could be reordered. |
| Acknowledgements that ride on the trunk's data | 100 | Linux delays them only while the window shrinks, which hurts on a lossy fabric. |
| XDP on a real card | 800 | Virtual links cannot measure it. |
