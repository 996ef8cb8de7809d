# A ring for each receiving CPU

## Problem

At the peak, a gateway's receive interrupt took 18% of the deployment's time. The aim was half of that. **It is missed:** a slice gains 14%, and the peak about as much.

A profile of a5bb3fb0 on the whole peak, with 15 sending threads on 32 vCPUs of an AMD EPYC of family 26, dilated 5 times and slightly overloaded, in ns per downstream packet:

| Step | ns |
|---|---|
| Reserving and submitting the record: the ring's lock, its positions and the previous record, which another CPU has written, and the wait for the copy's stores | 545 |
| The lookup and the policer, mostly one cache miss of the bundle's slot | 350 |
| The copy | 145 |
| The checksum's state, the clock and the rest of the program | 155 |
| The kernel's own path, half of it to free the buffer. It includes that of the sites' datagrams. | 1,000 |

## Design

Each CPU has a ring for each thread in a BPF array, and writes it without a lock. The shared ring stays. It takes aggregates, whatever a CPU's ring has no room for, and every packet of
a thread that sleeps, because only it can wake one. So the backlog that a thread survives, the policer and the counts are as before. The rings add at most 17 MiB per thread.

[gateway_cost.md](gateway_cost.md) rejected this, because a flow that changes its CPU could be reordered. `PacketMerger` therefore merges by arrival time, with three rules:

- A scan of the rings can miss a packet and see a later one. A second scan finds the earliest such packet, and the merge stops at its time.
- The shared ring's times do not rise. The program now reads the clock before it reserves, so no record has a later time than a packet that followed it.
- A thread that stops polling clears a flag and then scans. The program publishes and then reads the flag, and wakes the thread if it is clear.

A kernel whose clock counts only ticks keeps the shared ring. `PacketMergerTest` fails without the merge. It passes on Debian's Linux 6.1 under QEMU with the unit's capabilities, as do tests of a Geneve batch and of TCP and UDP aggregates.

## Results

Real processes on 6 CPUs of that machine while it was busy, with an eighth of the peak, dilated 4 times. A throwaway patch changed the variant every 4 ms, and summed the times between consecutive packets of one
interrupt. Each figure is the mean of three windows. Equal variants differed by about 10 ns, and the base was 900 to 1,150 ns.

| Change | ns | Kept |
|---|---|---|
| The CPUs' rings, with 3 and with 6 sending threads | -118, -97 | Yes |
| Two helper calls for the checksum's state instead of five, and none for the host's own packets | -39. A card that verifies checksums needed one call, and now needs two. | Yes |
| An empty ring starts again at its first byte, to reuse cached lines | +5. The verifier of 6.1 refused it too. | No |
| Load the previous ring's next 24 lines while the slot loads | +45 | No |
| Guess the thread from a table of address blocks, and copy before the slot has arrived | +45 | No |
| A plain store of the position, which needs x86 and another rule for the wake-up | -35 | No |
| A bound: no slot, no policer, no count and no checksum | -170 | |

On so few CPUs the senders seldom contend. The steps that the rings replace took 545 ns at the peak, and their replacement takes 215 on the slice, so I estimate 330 ns there. The merge costs the thread 23 ns, and
replaces a loop of 30.

On a machine of family 25 that ran nothing else, the whole peak's interrupts took 29.6 CPU-seconds with 82f11e3b, about 31 with a5bb3fb0, and 25.6 with b12a8b24. That last figure is one run, in which the hypervisor
withheld CPU time, and it includes other changes. Slices of the first and the last commit that ran at the same time gave 1.86 to 1.64 and 2.13 to 1.85.

**Wrong guess:** I expected the slot's cache miss and the copy's to overlap, for 140 ns. Neither way of issuing them together gained anything, and I did not find out why.

## XDP

Not built. The lab's links are macvlan devices, which have no native XDP, and its sender has already built the socket buffer that XDP would spare. The kernel here refused a sender of
XDP frames (`BPF_F_TEST_XDP_LIVE_FRAMES` gave `EPERM`), so the case of a real card is unmeasured. With a packet socket as the sender over veth, one packet per call and a program that only copies,
three alternating rounds took 2,869, 2,438 and 2,729 ns with tc, and 2,226, 2,383 and 2,379 with XDP, sender included. That suggests 3% of the deployment's time. XDP would also end GRO, and resets the link of many cards.

## What stands in the way

About 870 ns remain on the slice. Some 280 are the copy into memory that another CPU reads next, 170 the slot and the policer, and the rest the kernel's handling of one socket buffer.

## The unit's capabilities

**The lab understates the program's cost.** It runs as root. Without `CAP_PERFMON`, as in the unit, the verifier adds a speculation barrier to each write of a stack word, about 30 per packet.
The helpers' buffers are now in a per-CPU map, which removes a third of them. Most of the others are spilled registers. `BPF_PROG_RUN` with warm caches, four alternating rounds on the busy machine, in ns per packet:

| | As root | With the unit's capabilities |
|---|---|---|
| Buffers on the stack | 242, 207, 242, 233 | 424, 378, 386, 398 |
| In a map | 200, 247, 201, 228 | 321, 378, 331, 375 |

The first version passed here and failed on Linux 6.1, because the compiler selected the offset of the protocol field by a condition.

## Probes

Each returning probe raised an interrupt to wake a thread that was polling anyway. The probes' ring now stays readable together with the shared ring. In two profiles of the slice, the port's program inside
a thread's own writes fell from 36 to 12 ns per packet.
