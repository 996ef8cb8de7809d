# The kernel's cost of sends and tunnels

## Problem

The aim was half of the kernel's time for a server's sends and reads and for a gateway's upstream writes. **It is missed:** only the tunnels' reads and the sends of small packets became cheaper.

The profile of [cpu_rings.md](cpu_rings.md), in ns per downstream packet, of about 13,000 in all:

| Step | ns | Of those, the receiver's interrupt, which a virtual link runs on the sender's CPU |
|---|---|---|
| A worker's sends to sites and tunnels | 1,675 | 870 |
| Its tunnel reads | 105 | |
| A gateway's upstream writes | 1,120 | 505, of which 205 are the ring of the lab's core |
| Sleeps, epoll and timers of workers and gateway threads | 430 | |

**Tunnels alone** take about 550 ns in the kernel: 265 in the receiver's IP and UDP layers and 105 in its reads, both measured, and an estimated 180 for their share of the sends. Some 150 of those are IP fragments. By the code they are
the sites' MTU probes above a tunnel's size, which repeat after 5, 20 and 80 s and then ever more rarely. A short run thus overstates that cost, and I left it.

## Attempts

Real processes in dilated time, on 6 CPUs of a busy machine. For the sends, each flush drew a variant and read its thread's CPU clock. Nearly equal variants differed by up to 1%.

| Attempt | Result | Kept |
|---|---|---|
| Tunnel datagrams through a ring, and no `SO_TIMESTAMPNS` on a socket that has one | A quarter of `light_sites`, one pair of runs at the same time: servers 13.41 to 13.00 CPU-seconds, gateways 5.43 to 5.39, and calls' p99 10.1 ms in both. An estimated 1% at the peak. | Yes |
| Single datagrams in batches, as clones from a BPF program | See below | Yes |
| A large frame's first 7,800 bytes in the slab object | An eighth of the peak: 5,903 ns per message before, and 5,847 | No |
| Every frame linear; only those of up to 3,700 bytes | 6,160; 5,957 | No |
| The headers directly before the payload, as one `iovec` | 5,900 | No |
| That, and a bound socket without an address per message | 5,885 | No |

[server_io.md](server_io.md) had rejected the tunnels' ring, because each datagram found it idle and raised an interrupt. With cells, a worker gets several messages per iteration, and keeps polling.
The ring has 8 MiB. By calculation it holds more small datagrams than the socket's buffer did, and about a third fewer full ones.

## Batches of single datagrams

`BpfFrameBatch` sends up to 32 frames with one `BPF_PROG_RUN`. A tc filter, as at gateways, would have put a program on every server's card, and left it there after a crash. A datagram joins only if no message of its
path precedes it. Its checksum is computed in software. Aggregates cannot join, because a change of the buffer's size ends its segmentation.

The table has ns per message, over all messages of a flush. Each row is one run.

| Load; messages per flush | Without | By the least number of frames for a batch |
|---|---|---|
| `small_packets`; 23, of which 91% were batched | 3,673 | 8: 2,654 |
| A quarter of `light_sites`; 16 to 18, about half batched | 5,222 | 3: 5,331. 8: 5,040 |
| The same | 4,677 | 8: 4,431 |
| The same | 4,150 | 12: 4,152 |
| An eighth of the peak; 9, up to 12% batched | 6,320 | 8: 6,559. 14: 6,392 |
| The same | 6,457 | 12: 6,543 |

The least number is 12, which leaves the peak about as it was. `small_packets` was not measured again with it. Batches only for frames of up to 320 bytes gained less on both of the first two loads.

**Wrong guesses:** [batch_level.md](batch_level.md) and I expected 8% of the total for light sites, and they gain 1% at most. Each clone makes the kernel allocate, zero and copy the original's buffer again, and a flush
that takes both ways runs twice as much cold code. I then discarded the change, before I had tried small packets.

Part of the gain is the lab's, because one interrupt of the receiver now serves a batch. A real card is unmeasured. These frames have no socket, so the qdisc `fq` puts them into other queues than a path's aggregates, and can
reorder the two while it has a backlog. `pfifo_fast` and `fq_codel` do not look at the socket.

## What stands in the way

A message takes 5 to 6 us, and no function has a tenth of that. Half is the lab's receiver. What is left is one socket buffer per message, so only fewer messages help. The same holds for upstream packets, which
belong to different flows. AF_XDP would spare their buffers, but bypasses the deadline filter. Taking tunnel datagrams at tc ingress would save an estimated 170 ns, but bypasses the host's firewall.
