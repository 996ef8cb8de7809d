# A fast plain-IP core port

## Problem

`init` wrote a TUN port, which carried 0.84 Gbit/s and sent subscribers' packets through the gateway's own host. That host's routes
returned a packet for another gateway's site into the local device, and its services were open to every site. The fast port, Geneve,
fragments at an MTU of 1,500 and needs a core that speaks it. One flood filled the queue that all subscribers share, and the kernel's
drops belonged to no bundle.

## Options

Microseconds of CPU per packet, with one thread as both the router and the gateway over a veth pair, 5,000 destinations and three
alternating rounds on a busy machine. Both rows include the same sender. The program was a throwaway and is not in the repository.

| Port | Down, single packets | Down, GRO of 4 | Down, GRO of 16 | Up, 64 bytes |
|---|---|---|---|---|
| tc-BPF into a ring; a packet socket | 2.9 to 3.6 | 1.5 to 1.9 | 0.9 to 1.1 | 1.8 to 2.4 |
| One queue of a multi-queue TUN with checksum and TCP offloads | 4.8 to 6.0 | 1.7 to 2.3 | 0.9 to 1.1 | 2.7 to 3.2 |

TUN catches up only with long runs of one flow, and the busy-hour mix is thousands of slow flows. It also selects a queue by flow and
not by shard, polices nothing before the queue, and needs the host's routing table. The ring won. AF_XDP was not built: it sends past
tc, where the deadline filter is.

All three ports now receive through the same program, so policing and counting exist once. That alone took the TUN port from 0.84 to
3 Gbit/s on one thread.

## Decisions

- **Checksums.** No BPF program can ask whether a checksum is partial. A partial one equals the sum of the pseudo-header, and
  completing a correct checksum with that value changes nothing, so the gateway tests for it. The same test repairs Geneve over veth.
- **The deadline is an argument of each write.** The filter finds the thread by the socket's cookie. The earlier filter parsed UDP
  ports, and had one deadline for the process.
- **Two routers.** The path index selects one, and the probes' logic advances it. A liveness check per router would have been a second
  detector, and blind to a router that answers and does not forward.
- **Geneve's source port is per thread and path, not per flow.** RFC 8926 suggests a flow hash. A probe would then prove one of many
  ECMP paths, and packets lost on another would count as delivered. It would also end the GSO batches.
- **Probes carry a token and have their own ring.** Without the token, a flood toward a probe address would move shards.

## Wrong guesses

- I first reserved the last sixteenth of the ring for probes. They then waited behind a backlog of 500 ms, and the owners of an
  overloaded thread lost their trunks.
- A ring of 64 MiB with drops from three quarters on lost 23,000 packets in a run without a fault. It is now 128 MiB.
- I expected a hash lookup to be cheap. It was a third of the program's time, 0.4 us, in three cache misses. An IPv4 bundle's slot
  is now at an index computed from its address, and the program's share of the sender's profile fell from 13.2 to 10.0%.
- The programs passed as root on Linux 7.3, then as root on 6.1, and still failed five more ways on 6.1 with only the unit's
  capabilities. Without `CAP_PERFMON` the verifier refuses uninitialized stack, short writes to a word that has held a register, and
  a pointer chosen by a condition. It also follows speculative paths, on which a loop has no bound and a constant is unknown. The
  unrolled loop then exceeded `optmem_max`. The tests now drop the capabilities, and run on Debian's kernel.
- A Linux `geneve` device over IPv6 does not fragment: below an MTU of 1,576 it drops every probe.

## Counting receive interrupts

On a virtual link the kernel receives a packet on the sender's CPU. The lab counts the generator's whole send call, which is safe and
about twice the truth: `perf` put 26 of its 47 parts in the soft interrupt. By that count a gateway carries 1.5 to 1.8 Gbit/s per
core. `gateway_bench` gives the load its own CPUs and reads their interrupt time from `/proc/stat`. With a loop of exactly 1 ms that
showed 0.23 cores where `perf` showed 0.45, because the kernel samples at its 4 ms tick. At 1.037 ms it showed 0.40.

The gateway in turn pays for the core's and the owners' receive paths, about a quarter of its time. Routing upstream packets to a
black hole in the lab's core had added another fifth. A veth pair with threaded NAPI would separate all of this exactly, and was
not built.

## What remains

The goal was 3 Gbit/s per core with interrupts. On an idle machine `gateway_bench` gives 2.3 to 2.7, or 2.7 to 3.5 without the peers'
receive paths. Linux has no batch for packets of different flows, so an upstream packet costs a thread about 3 us in the lab. Before
the gateway isolated upstream floods, 400,000 packets per second from one site left the others 95.9% downstream, and an upstream delay
of 0.6 to 1.1 s.

Under a lasting overload the ring is a standing queue of 200 ms for every bundle of the thread. A threshold that falls while the
backlog persists, as in CoDel, would remove it.
