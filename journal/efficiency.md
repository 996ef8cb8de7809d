# CPU efficiency

## Problem

The goal is 2.6 times OpenVPN's Gbit per CPU-second on `efficiency.toml`. The baseline could not carry that scenario at all.

## Budget

The probes on this machine, per 1,400-byte packet: AES-GCM 124 ns; a UDP send 4,308 ns alone and 1,241 ns in a batch of four; a
receive 596 ns; TCP send and receive 307 ns; an AF_XDP send 1,718 ns. A dependent load from memory takes 220 ns on huge pages and
460 ns otherwise.

Per downstream packet, with its third of an upstream packet. "Measured" is from `perf record` of 2 servers at 2.65 Gbit/s, on a
machine whose other CPUs were busy, before the last two changes below.

| Step | Probes, us | Measured, us |
|---|---|---|
| Gateway: read from the core, look up, encrypt, write to the trunk | 0.7 | 1.7 |
| Gateway: write upstream to the core | 0.2 | 0.7 |
| Worker: trunk system calls | 0.3 | 0.7 |
| Worker: two AES-GCM passes and two copies | 0.5 | 1.2 |
| Worker: queue, scheduler, receipts, timers | 0.5 (a guess) | 3.3 |
| Worker: send to sites and tunnels, receive from both | 1.9 | 2.3 |
| Sum | 4.1 | 9.9 |

The probes run with a warm cache. A worker's L2 cache is cold after each sleep, a link spreads over about 130 lines in 20
allocations, and the machine's 32 vCPUs share 32 MiB of L3 with the generator.

## Changes

Pairs of real runs on 2 servers, on a machine that ran other jobs. Two labs ran side by side, and the second's CPUs turned out to
be about 10% faster, so only the rows marked "crossed" or "same CPUs" show a gain alone.

| Change | Gbit per CPU-second, before and after | Kept |
|---|---|---|
| [Frames](frame_socket.md) and [coalescing](write_coalescing.md) | 0.779, 0.830 (same CPUs; both saturated) | Yes |
| Prefetch pipelined over a batch; a moved deadline does not load its bundle | 0.848, 0.888 | Yes; the ratio of user to kernel time fell by a quarter |
| Batching across the flows of a bundle | 0.954, 1.249; 13% fewer datagrams down and 27% fewer up | Yes |
| A 16 ms batch instead of 8 ms | 1.095, 1.096 | No. It also broke a light flow's 20 ms delay test. |
| Buffers that fit L2, and first-fit Geneve runs | 1.035, 1.092 and 1.130, 1.127 (crossed) | Yes |
| `-O3` with link-time optimization | Whichever had the faster CPUs won | No |
| SHA-256 from OpenSSL | 0.3 us instead of 0.9 us, beside 57 us per X25519 | No |
| A timer wheel; 2 ms for a gateway; no Abseil lock graph; `GOGC=400` in the lab | Not measured alone | Yes |

The batching change came from a histogram: 83% of the sends had one packet. Each site's load has four flows, and each flow alone
was too slow to wait. A flow with large packets now waits whenever the bundle as a whole is dense.

## Second pass

| Attempt | Result | Kept |
|---|---|---|
| [Dormant channels](dormant_channels.md) and narrower prefetches | 18% less server time for light flows. On `efficiency.toml`, shortened to 34 s on an idle machine: 1.059, 1.057 and an invalid run before; 1.000, 1.104 and 1.078 after. | Yes |
| A 20 ms batch with 8 ms bursts | 6.5 datagrams per send instead of 4.8, 8% fewer upstream datagrams, and about 6% less CPU time in one pair of runs. With 16 ms and the usual 4 ms bursts, nothing changed. | No. It adds 12 ms to a bulk flow and 4 ms to a call behind it. |
| Keeping the waiting packets in a small, hot pool, and retaining a copy with non-temporal stores | 0.11 to 0.12 us per packet instead of 0.24 to 0.26 in a microbenchmark: 2% of a worker | No. It needs two pools and x86 code. |
| `rep movsb` without a prefetch for the copy into the pool | 0.38 to 0.42 us | No |
| [io_uring](frame_socket.md) | 6 to 10% slower | No |

A worker's profile at that load is flat: 22% sends to sites, 10% trunk system calls, 5% receives, 9% AES-GCM, 12% payload
copies with their misses, 12% misses on state, and 30% logic in some 80 functions. No remaining item is worth more than a few percent.

## Separate CPUs

Three alternating pairs on an idle 32-vCPU machine, with `bid_flood.toml` shortened to 37 s and `efficiency.toml` to 27 s:

| Generator threads | `bid_flood`: generator CPU-s | Valid | `efficiency`: Gbit per CPU-second | Valid |
|---|---|---|---|---|
| Anywhere | 235, 217, 260 | 2 of 3 | 1.129, 1.114, 1.134 | 2 of 3 |
| One CPU each | 193, 194, 195 | 3 of 3 | 1.153, 1.096, 1.148 | 2 of 3 |

Large runs therefore separate the CPUs. Counting all busy time of the deployment's CPUs added under 1% to the processes' time. It
stays behind `--isolate-cpus`, because any other job would count too.

## Overload feeds itself

A server that answers 250 ms late makes all its sites probe, change ports and ask for relayed replies. [join_cost.md](join_cost.md) has
what damps that. It is not gone: 1.5 s of busy loops beside a generator at about 80% of its CPUs still caused 96,000 channel moves among
12,000 sites, and a lag that lasted 8 s.

`owner_crash.toml` with all 40,000 sites interactive is the hardest case, on an otherwise idle 32-vCPU machine. The first four rows are
shortened to 60 or 65 s. Rows alternated in pairs.

| State | Valid runs | Deployment CPUs: steady, last dials | Best valid orphan stall p50 / max, ms |
|---|---|---|---|
| Dormant channels | 0 of 3 | 15 to 17, 18 to 19 | |
| Cheaper joins, searches and gateways | 1 of 3 | 13.5 to 16, 17.6 to 18.7 | Not recorded |
| Larger ledger batches, and the gateway's ring | 2 of 3 | 13.6, 16.2 to 17.7 | 635 / 1,553 |
| A batch interval that grows on a busy host | 2 of 3 | 13 to 14, 15.5 to 16.1 | 520 / 760 |
| The generator reuses its touched heap | 2 of 3 | 13.5, 16 | 614 / 967 |
| 14 generator threads instead of 13; reverted | 1 of 3 | 13.5, 16 | 926 / 2,277 |

A likely part of the burst at the crash is the lab's own: the route change empties every generator thread's next-hop cache, so for a
second all datagrams take the slower UDP socket. That was not measured.

## Against earlier commits

Three alternating runs of `bench/efficiency.py` on an otherwise idle machine, before and after the second pass, [the gateway's](gateway_speed.md)
and [the joins'](join_cost.md) changes: 1.012, 0.990 and 1.038 before, and 1.262, 1.204 and an invalid 1.135 after. Before them, the `baseline` tag
delivered 10 to 15% of that load, and at `--scale 0.15` was equal within the noise (0.69 to 0.87 against 0.75 to 0.77). That comparison was not repeated.

## What remains

- The ratio to OpenVPN is 1.0 to 1.1, not 2.6. The probes' sum of 4.1 us would give about 2.1 on this machine.
- Not built: AF_XDP as a selectable interface, a UDP trunk, forwarding in XDP, TUN offloads at the gateway, and queues between workers.
- A fabric MTU of 1,500 is the worst path. Full-size Geneve datagrams are fragmented, and 6 Gbit/s overloaded the lab.
- 40,000 idle sites take 2.6 cores, against a goal of 2.

## Fewer, fuller threads on a slower machine

Most of the speed work was measured on one machine, where one worker per server and two gateways carried `efficiency.toml`. On an EPYC of
family 25 with Linux 6.18 they did not: at 7fb1ff1 the gateways took 2.00 CPUs and the servers 5.6, and 75 to 87% arrived. A sizing that leaves a
thread 12% of idle time is a property of one machine.

| Seed | 0.2.0, valid | 7fb1ff1, invalid | MTU 1,500, invalid | OpenVPN | Generator CPU-seconds per Gbit, in that order |
|---|---|---|---|---|---|
| 1601 | 1.190 | 1.694 | 0.895 | 1.174 | 0.74, 0.71, 1.10 |
| 1602 | 1.144 | 1.452 | 0.923 | 1.167 | 0.75, 0.83, 1.08 |
| 1603 | 1.195 | 1.656 | 0.999 | 1.152 | 0.74, 0.72, 1.00 |

With 64-byte packets the generator's time rose from 5.78 to 7.02 CPU-seconds per Gbit, which is more than the deployment's fell, from 6.85 to 6.17.
