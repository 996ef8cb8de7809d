# A worker's own code

## Problem

A worker's logic took 1,890 ns per downstream packet against a bound of 400 ([batch_level.md](batch_level.md)). The lead was its 80 cache lines per packet, and the aim a fraction of them.
**That aim is missed.** The steps below make a server about 15% cheaper than at a5bb3fb0, but only 7% cheaper than at 82f11e3b (4,157 to 3,874 ns, one pair). The difference is a regression that they undo:
since 0248d3c6, a channel gets parity until 2,048 datagrams have shown it to be lossless, and parity was slow.

## Method

Real processes in dilated time on a busy 32-vCPU AMD EPYC virtual machine of family 26, with link-time optimization. Two to four labs with the same seed ran at the same time on 7 CPUs, each with
2 servers of 2 workers and a twelfth of the peak, and only `stackbond-server` differed. One `perf` recording covered them all. Figures are ns of the servers per downstream packet, of about 4,400.
Unchanged parts differed by about 2% between such labs. Each comparison is one run. [speed_of_0_4_1.md](speed_of_0_4_1.md) has the comparison of whole versions.

## Steps

| Change | Own gain, ns | Evidence |
|---|---|---|
| The XOR of parity with vector instructions. g++ 12 compiles `std::ranges::transform()` of two ranges to a loop over bytes. | About 600 of 7,060. At 82f11e3b, which sent less parity, the loop took under 100. | The whole peak's profile, without link-time optimization. The generator's agents had paid as much. |
| Payloads are prefetched into the L1 cache instead of L2 | 170 | The copy into the datagram fell from 279 to 109 to 123. |
| The rest of a long batch does not count as a full channel, together with deeper prefetches of a batch and none for a batch that is not due | 85 to 140 | Parity fell from 0.0175 to 0.0081 datagrams per packet, and all sends from 0.184 to 0.170. |
| A downstream packet touches one line of its bundle instead of four | 90 | One of them had no prefetch. |
| The pipeline prefetches for groups of 16 records, and of 2 polls or datagrams | 90 | Groups of 4 to 32 and of 2 to 8 gave the same. The generator shares this function. |
| A field that each packet reads moves to the queue's hot lines | 20 to 40 | From the profile |
| Flat containers for the control thread's shards | Not measured alone | Tree nodes were a fifth of that thread's 314 ns at the peak. A slice has too few shards to show it. |
| All but the first, in one run | 320 to 360 | |

**The full channel.** At batch level 3 a batch grows for 32 ms, and a burst lasts 12. The rest then waited for the pacer, so the channel counted as full, and any flow that had been steady for 240 ms got parity on it.
That was 30% of all datagrams, and each parity datagram is larger than its burst's others, so it needs a send of its own. A wait now counts only after the batch's added delay. At level 0 nothing changes.

## Wrong guesses

- I took the profile of a5bb3fb0 for that of the release, and so the parity's 600 ns for a gain over it. I built 82f11e3b for a comparison only at the end.
- I took the stall at the first load of each payload for a late prefetch. Loading its first line six packets ahead changed nothing (292 to 286), and neither did issuing the prefetches before AES-GCM instead of before the
  copy (279 to 259, and 131 against 123 with L1). Prefetches into L2 mostly did not arrive on this CPU, also with the first line in L1 (335 against 170). On family 25 the two now give the same (1.165 and 1.166 Gbit per CPU-second), so that gain belongs to family 26.
- I expected misses to cost by the line. With prefetches a cold line takes 5 to 8 ns here, so 80 lines are 500 ns. A single prefetch of a bundle stalled for 50 ns, which I attribute to its address translation: a chain of loads
  that stays in L2 takes 5 ns per step within few pages, and 11 with a page each, although the guest has huge pages. So the host's pages seem to be small.

## On family 25

Three such runs on an idle machine of that family had 82f11e3b, 067c705f, and the latter without the changes of prefetching side by side. The servers took 5,133 to 5,300, 5,006 to 5,204 and 5,044 to 5,238 ns.
So they gain only 2% there, and the prefetching under 1%.

AES-GCM takes 24% of a server there, against 10% on family 26. The profile shows intel-ipsec-mb 1.3 in its `avx_gen4` code, and in `vaes_avx512` on family 26. A library with VAES on 256 bits
might save 8% of the deployment's time on such CPUs (estimated from half of that cost). It was not tried, because Debian 12 has only that version.

## What stands in the way

The whole peak on that machine, dilated 9 times beside other work, had 4,500 ns per packet in a worker: 2,100 in the kernel, 450 in AES-GCM, 150 in copies and 1,790 in logic, of which 310 are waits in prefetches.

- Callgrind counts about 4,000 instructions per packet outside AES-GCM in the simulator, and no source line has over 1.2% of a worker's time. The rest of the layout would save about 9 lines per packet, or 55 ns (calculated).
- The cost follows the datagrams. Counted per downstream packet:

| Event | Count | Why it stays |
|---|---|---|
| Bursts at level 3 | 0.061 | One per 32 ms and active site, the limit that the manual states |
| Bursts at level 0 | 0.053 | Calls, and flows that have been steady for 2 s. They are a fifth of the packets. |
| Receipts, answers, delay samples and MTU probes in datagrams of their own | 0.039 | Receipts after 120 ms instead of 60 would save an estimated 230 ns in both directions, and delay the repair after a channel's failure by 60 ms. |
| Datagrams from sites | 0.169 | 0.12 carry data, close to what its bytes need. |

- Light sites have 1.1 sends and 0.96 arrivals per packet, and half of their servers' time is in the kernel ([send_cost.md](send_cost.md)).
- In `bench/tcp_efficiency.py`, the product's user space is under a third of the counted time. The core's GRO and the delivery to the sites' routers take most of the rest.
