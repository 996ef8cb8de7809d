# A link that works per burst

## Problem

On `efficiency.toml` (15 Gbit/s, 1.44 million downstream packets per second), the workers spent 3.4 of their 6.7 CPUs in user
space outside AES-GCM. Callgrind on the simulator counted 9,500 instructions per downstream packet in the worker. Of those, 2,300
only prefetched: each level of each prefetch looked the bundle up again. Every payload was copied into a pool block, passed
deficit round robin, and got a 32-byte record and two 16-byte pieces in the sent log. Every datagram computed the pacing rate once
and the window three times, and every poll visited each channel that had sent in the last 900 ms.

## Design

There is one representation, for the server, the agent and the simulator.

- The trunk is decrypted into a `PayloadArena` of 128 KiB chunks with reference counts. Queues and the send buffer hold descriptors.
  A packet that joins a queue of over 64 KiB is copied, because it may wait for seconds. So is any packet while all chunks are in use.
- While no flow has a backlog, packets wait in one batch in arrival order. The batch is distributed to the flows when an urgent
  packet arrives, or when the channels have not taken all of it. In `efficiency.toml` 74% of the packets never enter a flow's queue.
- The pacing rate, the window and the header are computed once per burst. A datagram's consecutive fragments are one piece, inside
  its 32-byte record.
- `ChannelSet` stores the channels' deadlines, so a poll visits only the channels that sent, received or are due.
- A worker's bundles have dense slots, and their deadlines are an array (`DeadlineTable`). A deadline moves about twice per burst
  and the timer wheel kept an entry for each move.

A fixed ring with relocation of old payloads, as in the prototype, needs a way from a payload back to its descriptor. Reference
counts need none. They cost memory instead: a chunk stays until its last packet is confirmed.

## Measurements

Real processes. The host's speed changed by 25% between runs, so each row gives the worker's own code (without libc) as a multiple
of its AES-GCM time in the same profile. The first two rows are `efficiency.toml` on an idle 32-vCPU EPYC. The others are one server
at 2.35 Gbit/s on a shared machine, where equal builds differed by about 4%.

| Step | Own code over AES-GCM | Kept |
|---|---|---|
| Before | 5.8 (3.11 CPUs) | |
| The design above. Its parts depend on each other, and were not measured alone. | 3.4 (1.77 CPUs) | Yes |
| The same on the shared machine | 3.6 | |
| Link-time optimization | 3.2 | Yes, for the server and the gateway |
| `flatten` on the three per-packet functions, together with one worker instead of two | 2.9 | Yes |
| Prefetch of the reassembler's next slot, and of all channels before a receipt | 3.0 | Yes: those misses left the profile, but the total is within the noise |
| Descriptors filled in place | 2.8 | Yes |

These ran side by side with the previous build, and gained nothing: a prefetch of two payloads instead of one; twice the prefetch
distance; alignment of the link and its channels to cache lines together with no prefetch after a datagram and no copy below 512 KiB.
With mostly upstream traffic, so did a prefetch of the reassembler's last packet and of the next pool block.
Prefetching into L2 instead of L1 cost 45%, which shows how much of the time is still memory latency.

## Wrong guesses

- I expected the remaining misses to be loads. Several of the largest were copies of a struct that had just been built from bit
  fields: the load waits for those stores, and they wait behind earlier stores that miss the cache.
- Taking the batch time from the queue alone saved one cache line per packet. It also let a packet wait for 8 ms behind a partly sent
  one, and two geostationary channels then carried 39 instead of 42 Mbit/s in a test. It was reverted.
- I took link-time optimization for free of risk. The release server then aborted in every planned move: in `export_handover()`,
  g++ 12 read the flag of a `std::optional` before the `rep movsq` that copies it. Development builds do not use that optimization, so
  only the end-to-end tests of the release build showed it. It is a
  [compiler bug](bugs/daemon/compiler_drops_array_copy_dependency.md), and all builds now have `-fno-strict-aliasing`.
- The prototype's 0.4 us per packet was the target; the result is about 0.9. A burst still touches about 70 cache lines, of which the
  key is 16 and the channel 14. A stricter split into hot and cold fields would save about 20 of them, estimated at 1% of the
  deployment's time, and was not built.

## The whole deployment

With the work on the gateways, the sockets and etcd, `efficiency.toml` gives 1.21 times release 0.2.0 in the one valid pair of
[performance.md](../docs/performance.md#cpu-efficiency). The target was 2. The servers fell by 23%, and the gateways not at all.

For a while the lab started two gateways and one worker per server, which gained more on the fastest machine. An EPYC of family 25 then
delivered only 75 to 87% in three runs, so the lab starts four and two again. With `--isolate-cpus`, a third machine was too slow for both
versions: release 0.2.0 was invalid in three of three runs, and this version gave 1.29 once, delivered 96% once, and was invalid once,
with 44% against that release's 71%. In all three runs in which it was far short of CPU, this version delivered less than release 0.2.0 did
in any. The shortages were unequal, so a regression is possible and not shown.

## What is left

A send to a site costs about 6 us in the kernel whatever its size, and there are 315,000 per second. About 210,000 follow from the 8 ms
batch delay and from calls. About 30,000 are the first eight packets of each flow, which are not batched, and 37,000 are receipts
and keepalive answers (counted; the first two are computed). Removing either kind would buy CPU time with delay, so both stay.
