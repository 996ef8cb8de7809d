# Fewer trunk writes, and the gateway's cache misses

## Problem

At the whole peak a gateway thread took 3,950 ns per downstream packet: 1,230 in its logic, 1,060 in TCP, 280 in AES-GCM, 250 in wake-ups and 1,130 in upstream writes.
The servers paid another 680 in TCP. The aim was to halve the logic, the trunks and AES-GCM, and to take 1 ms off the p99 delay of calls.
**The cost is missed: the logic fell by 27%, the trunks by 2% and AES-GCM not at all.** The delay is met.

The profile showed two causes:

- **TCP costs per write, not per byte.** The kernel's zeroing and copy were 80 of the gateway's 950 ns for sends. The rest is the state of two sockets, which other CPUs have changed.
- **A first access waits for a page walk.** One comparison in `FlowHistory`, which a fix of the packets' order had added, took 220 ns.

## Method

All figures are from real processes on 6 CPUs of a busy AMD EPYC virtual machine of family 26, built with -O3 and without link-time optimization. They are ns per downstream packet.
The load is one *cell* of the peak: 6 servers, 6 gateway threads with 12 trunks each, 10,000 sites and 15 Gbit/s, dilated 8 to 14 times.

- **Sliced:** a throwaway patch gave all threads the same random set of variants for 25 or 50 ms, and logged their CPU clocks. A regression over 120 to 280 slices gives each variant's own effect on gateways and workers together.
- **Side by side:** two labs ran at the same time on the same CPUs, under `perf`.

The same code cost 5,900 to 9,300 ns, depending on the machine's other load, and the gains scale with that.

## Changes

| Change | Own gain | Method |
|---|---|---|
| Up to four messages leave in one write. Each full one had been a write of its own, on top of the budget. | 224 ± 48 at 8,700 ns, and 129 ± 38 at 5,900. Writes fell from 31 to 19 per 1,000 packets. | Sliced |
| The same in real time, with `gateway_bench --down-gbps 2.4 --threads 1` | 58 ± 30 with 12 trunks, and 2 ± 31 with 2 | Sliced, gateway only |
| A writer prefetches its buffer 2 KiB ahead | 123 ± 46 and 61 ± 37. In real time it lost 21 and 42, ± 32. | Sliced |
| The flow's history is prefetched | 54 ± 35 | Sliced, gateway only |
| A batch's prefetches are issued in short loops | 104 ± 28 | Sliced, gateway only |
| A checkpoint prefetches the counts that it merges | 74 ± 29 | Sliced, gateway only |
| The gateway's heap is on huge pages | Logic per kernel time 0.31, 0.36 and 0.38, against 0.38, 0.38 and 0.40. Another comparison, of whole labs with 1/24 of the peak, showed no gain. | Three gateways each, in one profile |
| Arrays replace the maps that each poll or heartbeat visits | Not measured alone | |
| A trunk with a call's packet may borrow from the budget of writes | A loss of 31 ± 34 | Sliced |
| A worker does not hold a call's packet that has waited for 2 ms in sockets | A loss of 80 ± 40. The upstream p99 fell from 15.2 to 14.1 ms. | Sliced |

Together, side by side, in one run. The later commit also has other changes to the worker and to the core port.

| | a5bb3fb0 | ff311b00 |
|---|---|---|
| Gateway: logic and copies | 855 | 628 |
| Gateway: TCP sends; receives | 633; 66 | 512; 115 |
| Workers: TCP sends; receives | 179; 133 | 206; 133 |
| AES-GCM at the gateway | 190 | 201 |
| Gateway: upstream writes; wake-ups | 755; 115 | 775; 111 |
| **Gateway thread** | **2,614** | **2,343** |
| Calls' p99, ms | 13.8 | 12.8 |

The sum of the single gains is about twice that. The first sliced runs had a busier machine, and a variant is chosen because its estimate was high.

## Delay against CPU time

The upstream direction sets the p99 of calls: 14.6 ms against 11.2. Its slowest packets have waited for every iteration and every hold on their way, so a rule that spares
only the late ones is the cheapest. An upstream write costs about 44 us at both ends.

| Option | ns | Upstream p99 | Verdict |
|---|---|---|---|
| No hold for a call's packet that has waited for 2 ms | +80 | -1.1 ms | Chosen |
| No hold for any call's packet | +315 ± 47 | Not measured; at most one iteration less | Too expensive |
| Gateway iterations of 3 ms | -189 ± 45 | +0.9 ms | Not kept. With the first row it would leave the p99 as it was. |
| Half of the gateway's budget of writes | -42 ± 38 | | Not kept. A lone site's slow start would meet the limit sooner. |

## What gained nothing

All are sliced. A positive value is a loss.

| Attempt | ns |
|---|---|
| `vmsplice` of sealed messages from a ring of 96 MiB, without the tracking that would make it safe | +24 ± 39 |
| Reads of 256 KiB instead of 64, which also spare the copy of a split record | -54 ± 48 and +90 ± 67 |
| No `TCP_WINDOW_CLAMP` per read | -42 ± 52 and -22 ± 46 |
| `memset` of the cold destination before decryption; before encryption | +121 ± 61; +19 ± 63 |
| Batches of 32 or 48 KiB from the ring, instead of 8 | -31, +53 and +56, ± 38 to 69 |
| Early loads for the TLB: of the next batch; of the trunks' buffers | -25 and -43, ± 40 |
| Short prefetch loops for the owners' records; for settled packets | +8 and +9, ± 40 |

In a model, AES-GCM took 105 ns per 1,250 bytes in the cache, 140 to 150 with a cold destination, and 160 to 190 with a cold source. Slices of 1.5 to 6 KiB with prefetches between them took 130 to 160 with
one side cold, and up to 205 with both, so they were not built.

**Wrong guesses.** I expected most from the copies and the kernel's zeroing. I also first reported a gain of 900 ns, from two runs under different loads of the machine.

## What stands in the way

- **Calls bound the number of writes.** Half of a trunk's iterations have a call's packet, and a write carries about 80 KB. The gateway's 19 writes per 1,000 packets are near the 15 that calls and heartbeats need.
- **Fewer trunks would help only with a smaller budget.** Side by side, 3 servers and 3 gateway threads, with half of the trunks per thread, gave 1.215 Gbit per CPU-second against 1.221, and a p99 of 10.1 ms against 12.9.
  The budgets spent the saving on shorter holds. At the rates above, those 2.8 ms are worth 300 to 600 ns (estimated); that group also has fewer tunnels. It needs an auction that prefers, within a [cell](cells.md), the servers whose worker
  already serves the shard's holder. One stray bundle keeps a trunk busy, and a failure would fall on fewer hosts. It is not built.
- **Each byte is loaded cold twice,** from the ring and from the trunk's buffer. Packets that stayed in the ring until their trunk's write would save an estimated 100 to 180 ns, and would tie the ring's release to the slowest trunk.
- **The logic is flat.** Apart from the lookups and the copy, no function takes 40 ns. The accounts' copies are about 80 ns at the peak, and about 2% of the deployment with light sites.
