# Overload costs only the excess

## Problem

A gateway thread at twice its capacity delivered nothing downstream: upstream writes had no bound, the trunks' windows shrank, and owners moved
bundles in vain. A worker with too many uploads let its ring fill, and the sites then timed out and probed. A full trunk was shared only among its own bundles.

## Design

Each packet thread has one `OverloadController`, which finds one packet rate per bundle and direction. The rate applies before any work is spent:
downstream in the gateway's kernel, and upstream at the site, through the frame of the rate plan, which every released agent follows.

| Option | Verdict |
|---|---|
| A limit from the ring's backlog, in the kernel (before) | It waited for 3 s of overload, and knew neither the upstream work nor the workers. Calls shared one budget with all small packets. |
| Drop downstream packets in the thread | A drop costs about a tenth of a forwarded packet, so a quarter of the thread at four times the capacity (estimated). Used only for the backlog from before a cut. |
| A window of credits per site | A call would wait for the window like any other packet. |
| Drop upstream packets at the gateway | The site's queue can choose the flow, and a skip is costly to acknowledge. |
| Turns among the bundles for all deferred upstream packets | At first not built, because a heavy site's call waits behind its own upload for longer than in one queue. Built later, with [priority for such bundles](calls_under_overload.md). |
| Equal shares in both directions | With the usual mix at four times the capacity, acknowledgements would take the time of downloads and leave 54% of the goodput (computed). The shares follow each direction's bytes per CPU time. |
| An explicit rate, from the queue's delay and the idle time (chosen) | A cut computes the max-min share of a sample at once. Feedback alone would need 350 ms to fall from no limit (computed). |

## What went wrong on the way

Real processes, one run each. Most were on six CPUs of a machine whose host took up to 24% of its time, so only large differences count.

| Observation | Cause | Change |
|---|---|---|
| Gateways at 35% load dropped a third of the traffic. | Stalls of 30 to 60 ms followed each other, and looked like overload. | A cut needs a delay that rises in every iteration, or for 200 ms. A single long iteration is no evidence. |
| A worker had idle time while 1 s of packets waited for it. | The trunk's window had shrunk to 64 KiB. | See [distant_trunks.md](distant_trunks.md). |
| Calls had a p99 of 120 ms at a steady share. | Probably the site's limiter: at 128 kbit/s one full packet takes 94 ms. | A site with a call gets up to 400 kbit/s. |
| At twice a worker's capacity in uploads, 15% arrived. | A bound of 6 ms on a read undid [worker_overload.md](worker_overload.md). Agents also preloaded their whole queue on the satellite, outside the limit. | The bound is gone, and an agent far below its first channel's rate preloads nothing. Not measured apart. Agents up to 0.3.0 still preload. |
| At the lowest share, sites still sent 150 Mbit/s. | Only active sites were told. Each new burst was unlimited for a round trip through the full ring. | A cut tells every site. The same run then settled at 340 Mbit/s, with a calls' p99 of about 90 ms. |
| Deferred upstream packets waited for 9 s. | The packets that pass them took the whole write budget. | Each group has its own. |
| Batches of 32 ms instead of 8 on a limited worker | No gain: 83% of the capacity against 103% without, in runs whose capacities differed too. | Removed. |

## First results

Real processes, 1,000 sites and three servers, one run each, built with `-O1` on that busy machine. The packet threads of one role share one CPU, which is
slowed for 10 s. No run moved a bundle or a shard, or had an `unconfirmed` packet.

| Threads and their CPU | Offered | Before | Now |
|---|---|---|---|
| One gateway, 40% | 2,760 Mbit/s down | 0 to 130 Mbit/s, 41% of the calls lost, p99 4.9 s, 4,567 moves (release 0.3.0, another machine) | 600 to 1,200 Mbit/s, no call lost, p99 143 ms |
| Two gateways, 20% | 1,300 Mbit/s down | 1 to 9 Mbit/s, 41% lost, p99 9.5 s | 37 Mbit/s, 0.6% lost, p99 5.0 s |
| Two gateways, 20% | 900 Mbit/s up | 55% lost, p99 11 s (release 0.3.0, another machine) | 70 Mbit/s, none lost, p99 4.4 s |
| Three workers, 50% | 1,350 Mbit/s up | 70 to 150 Mbit/s, 12% lost, p99 6.5 s | 85 Mbit/s rising to 230 or 370, 0.4% lost, p99 1.2 s, and about 100 ms after 4 to 8 s |

`bench/overload.py` at twice an assumed capacity of downloads: a gateway delivered 98% of it with a p99 of 124 ms, and was normal 2 s after the load fell. Workers
delivered 64%, with 84 ms. On an idle machine, an earlier version with a measured capacity gave the workers 83% at two and four times, and 103% at two times
without the long batches. Sites below their share lost 5 to 11% in all of these runs.

## Second round

[Calls](calls_under_overload.md) have their own file. These steps concern the goodput and the light sites. The figures are single runs of `bench/overload.py` on real processes and a
busy machine, at twice the capacity in downloads unless they say otherwise. The steps in one row were not measured apart.

| Observation | Change | Result |
|---|---|---|
| Copies of the bundles with drops took about a quarter of a starved gateway thread. | Drops above a share wait for the periodic copy, and the accounted time stays 500 ms back meanwhile. A record with only the drop count was not built: witnesses keep opaque accounts, and the guarantees already allow those 500 ms. | Not measured apart |
| The share varies with the number of busy sites, so sites near it lose packets. | In the kernel, the first drop after a packet costs half an interval. Heavy bundles then get two thirds of the share, and the share can be higher. | Not measured apart |
| An upstream backlog lowered the downstream share. Repeated cuts kept the lowest of many noisy estimates. Small upstream packets took most of a worker. | Each direction pays for its own delay. A second cut needs 400 ms and half of the share. The directions' ratio may reach 8, and an owner adds room for a download's acknowledgements. | Workers: goodput 71 to 101%. Gateway: light sites' downstream loss 3.1 to 0.8%, but upstream 5 to 10%. |
| With that, a worker at four times its capacity in uploads was 800 ms late, and its sites timed out. | An upstream delay beyond 64 ms lowers the downstream share too. | Goodput 67 to 88% |
| Sites sent their backlog for 3 s after the overload. | An agent keeps 0.8 s under a fair share. | Delivery 2 s after four times the capacity: 105% before (downloads), 101% after (uploads) |

The comparison below ran on 32 vCPUs of an AMD EPYC with nothing else in the sandbox, with four cases side by side on 8 vCPUs each: `bench/overload.py --threads 4 --loads 2 --overload-s 8`,
with `--cpu-percent 40` for the servers and `--cpu-percent 20 --gateways 1` for the gateway. The commits alternated three times. The host's other tenants spoiled the third run of
f5f03d77, which is left out, and slowed the last two of 3d2b675c. The capacities include the other speed work between the two commits.

| Case | Capacity, Mbit/s | Goodput, % | Calls' p99, ms | Light sites' loss down, % | Up, % |
|---|---|---|---|---|---|
| Workers, downloads, f5f03d77 | 668, 788 | 119, 86 | 76, 98 | 2.5, 7.8 | 1.9, 8.1 |
| 3d2b675c | 857, 888, 484 | 121, 95, 183 | 54, 57, 46 | 3.4, 3.7, 0.7 | 5.5, 10.0, 0.5 |
| Workers, uploads, f5f03d77 | 635, 544 | 58, 64 | 541, 440 | 14.1, 12.5 | 23.6, 21.7 |
| 3d2b675c | 552, 680, 363 | 119, 86, 160 | 47, 63, 48 | 2.4, 6.7, 2.7 | 4.0, 13.6, 4.0 |
| Gateway, downloads, f5f03d77 | 509, 421 | 104, 131 | 117, 79 | 4.9, 1.3 | 4.4, 2.6 |
| 3d2b675c | 793, 723, 712 | 105, 113, 118 | 61, 92, 83 | 0.6, 1.5, 2.9 | 10.7, 11.2, 9.3 |
| Gateway, uploads, f5f03d77 | 244, 282 | 103, 99 | 163, 143 | 4.1, 4.2 | 5.1, 7.2 |
| 3d2b675c | 447, 502, 408 | 104, 91, 114 | 31, 36, 34 | 2.4, 3.3, 2.0 | 6.5, 10.4, 6.1 |

A goodput above 100% means that the search stopped early: its steps are 14% apart, and one slow second ends it. At four times the capacity, the run on a quiet host had 113 to 124% and a
p99 of 63 to 91 ms, and was normal 2 s later. The second run had 22 to 99%.

## What is not achieved

- **Sites below the mean share** lose more than 1%, and upstream more than before if most traffic is downloads. The lab derives the share from the bytes that heavy sites deliver per second of
  their bursts. Those include the backlog that a site sends after its burst, so that estimate is about twice the upstream limit (computed). A measurement with a separate group of light sites would
  show how much is real. A higher limit for sites without drops was not built.
- **A worker that is over 400 ms late** still makes its sites time out. That is the probable cause of the run with 22%, whose trace was not kept. A margin that follows the delay is the next step.
- **With 64-byte packets**, one run each on the busy machine gave a gateway 147% and 22 ms at twice its capacity, and the workers 100% and 133 ms at four times. In both, the goodput fell by a third
  or more within 8 s. The cause is unknown.
- No run had 24 servers or 40,000 sites, or the symmetric mix. Only a unit test has a site that ignores its limit. No test crashes a holder while it has drops that it has not copied.
