# The gateway's cost per packet

## Problem

A gateway took about 2.4 us per downstream packet with its share of upstream packets, against 0.9 us in the probes, and carried
3.7 Gbit/s. The goal was 15 Gbit/s.

## Method

`gateway_bench` on real processes, on 8 CPUs of a 32-vCPU EPYC virtual machine that other jobs kept at a load average of 30 to 60.
That load inflates every figure and varies it by 20% between runs, so each change also has its share in `perf record`. The kernel
receives a packet on the CPU that sent it, so the benchmark prints the senders' cost too.

## Changes

Microseconds per downstream packet in alternating runs at 2.5 Gbit/s, and at 3 Gbit/s for the ring. Each row includes those above.

| Change | Before | After | Profile |
|---|---|---|---|
| Look up a batch's bundles with prefetches, from a flat index | 2.92, 2.80, 3.16 | 2.34, 2.58, 2.46 | Lookups: 19% of the time, then 9% of less |
| Coalesce records before sealing; seal into one shared buffer and write it at once | 2.34, 2.58, 2.46 | 2.03, 2.02, 2.29 | Copy to the kernel: 8.1%, then 1.7% |
| One write to the core per iteration | 1.90, 2.41, 2.05 | 2.04, 2.08, 2.18 | `sendmmsg`: 14% with 0.57 upstream packets per downstream one, then 7% with 0.34 |
| A thread's secure streams share their receive buffers (the owners' cost) | 0.96, 0.84, 0.94 | 0.84, 0.76, 0.93 | |
| Receive through a BPF ring buffer | 1.92, 1.57 | 1.49, 1.46 | `recvmmsg` was 35%. The core's threads took 3.11 and 2.62 before, 2.59 and 2.66 after. |

The third and the fourth row are within the noise. The single write stays because a write has a fixed cost that grows with the
trunks, and because a packet that waits when the lease ends is now kept instead of being `unconfirmed`. The final code took 1.39 to
1.78 us in six runs at 3 Gbit/s.

## The ring

`recvmmsg` spent its time in cache misses on packets and socket buffers that another CPU had written, one message at a time. A
socket filter now copies each datagram on that CPU, and the gateway prefetches sequential memory. The copy moves from the
gateway's process to the receive interrupt, which the lab charges to the sender; the sender saves the enqueueing in return.

| Option | Verdict |
|---|---|
| A packet ring or AF_XDP | Not built. They see frames before reassembly, the checksum and the firewall. Fragments would take another path and reorder a flow. |
| A socket filter with a BPF ring buffer | Chosen. It needs only `CAP_BPF`, and counts overflows exactly. The host's `UdpInErrors` counts every datagram. |

## What gained nothing

Non-temporal prefetches of the ring, batches of 8 instead of 32 KiB, a prefetch per packet in place of one per batch, a prefetch of
the trunk's buffer, and huge pages for the heap. In simultaneous runs the gateway cost 2.0 to 2.3 times as much as the owners'
threads with and without each. The deadline filter does not appear among the first 60 symbols of a profile.

## What prevents 15 Gbit/s

That rate leaves one thread 0.66 us per packet. The best saturated run carried 7.6 Gbit/s on 0.89 cores, at 1.14 us. The last
three, which had a whole core, carried 7.4, 6.6 and 7.2 Gbit/s. Five others carried 3.3 to 7.0, and two at a load average of 60 only
1.1 and 3.0. The shares at 3 Gbit/s:

| Step | Share |
|---|---|
| TCP sends, with the kernel's zeroing of pages and the delivery to the local peer | 24% |
| Reading the ring and copying into trunk messages | 21% |
| AES-GCM | 12% |
| Lookups | 11% |
| Upstream system calls | 10% |

The sends and AES-GCM alone take 0.4 us. A second thread for those two would leave about 0.7 us on the first (computed), and would
add a transfer between caches to every packet, so it was not built. Two gateway processes on one host share nothing and need no
code; the load threads for 15 Gbit/s did not fit on the 8 CPUs, so that is unmeasured. A UDP trunk was not tried.

At an MTU of 1,500 the core fragments every full-size Geneve datagram, and one run took 3.1 us. A TUN port makes a system call per
packet and routes each upstream packet within it: 6.6 and 9.5 us at 0.7 Gbit/s, and about 0.8 Gbit/s when saturated.

## Fuller gateways and compact state

The goal was 1.1 CPUs for all gateways of `efficiency.toml`, on a Zen 5 virtual machine. Sequential runs of one build differ by
10% or more, so the small steps were judged by their lines in a profile, or by variants that took turns every eight iterations
inside one process of `gateway_bench`.

| Step | Gain |
|---|---|
| Two gateways with 7.5 Gbit/s each, instead of four | 2.29 to 1.54 CPUs. It changes the lab's sizing and not the product. |
| Prefetch 8 KiB ahead, between the copies | 944 to 891 and 1,095 to 952 ns per packet, in turns |
| Sort Geneve runs by counting | 0.034 to 0.010 CPUs |
| Dense address pages, and one cache line per downstream packet | 0.086 to 0.084 CPUs for lookup and forwarding, in a run that was 15% slower elsewhere |
| Fill upstream entries in place, and ask for a probe's verdict once | 0.035 to 0.014 CPUs |
| Query the ring once per tick, and one cache line per slot | None shown. The query's 0.17 CPUs moved into `bpf_ringbuf_reserve`, which needs the same line. |

These gained nothing:

| Attempt | Result |
|---|---|
| Prefetch bursts of 2 to 32 KiB, at several distances | 551 to 600 ns in the ring's reader for all, in turns. Only interleaving with the copies helps. |
| Encrypt each packet straight from the ring | 315 to 450 ns per packet in a model, against 210 to 240 for a copy and one call per 60 KiB. Partial blocks are slow. |
| Prefetch the ring between slices of the encryption | No lower share for the copy |
| Trunk writes of 120 to 500 KiB | 3 to 6% slower, in turns. The buffers leave the L2 cache. |
| A ring of 8 MiB; huge pages for the heap | No change of the shares |

Before the rolling prefetch, two gateways spent 0.55 CPUs in TCP sends, 0.30 in reading the ring, 0.30 in Geneve sends and 0.18 in
AES-GCM. That alone exceeds the goal. Nearly half of the sends' time is the receive path of the peer, which a virtual link runs on
the sender's CPU. A batch of 440 upstream packets needs 40 Geneve runs, because GSO needs equal sizes and each bundle keeps its order.

These were not built:

| Option | Estimate |
|---|---|
| Pad Geneve datagrams to equal sizes | 0.1 CPUs, for a third more bytes toward the core |
| `vmsplice` on the trunks | 0.1 CPUs. A page must stay intact until a local peer has read it. |
| A transmit ring for plain IP | 3% of that port's time. The variant that avoids a second copy skips the kernel's MTU check. |
| A small ring per CPU in front of the large one | Up to 0.6 of the 1.5 CPUs in receive interrupts. A bundle could change its ring only after the previous one has been read. |
