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
| Turns among the bundles for all deferred upstream packets | Not built. A heavy site's call waits behind its own upload for longer than in one queue. A small packet of a bundle with nothing deferred passes instead. |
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

## Results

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

## What is not achieved

- **Sites below their share** lose more than 1%. The lab compares each site with the mean share of the run, while a thread's share follows its momentary
  capacity and its 80 to 250 busy sites. That was not separated from the loss in the first second.
- **A sudden overload** leaves an upstream backlog of the excess of about 200 ms. It drains only at the rate that the lowest shares leave free.
- **A thread with a tenth of a CPU** spends most of it on work that no share reduces: calls, probes, leases, and the copies of each bundle whose drop count changes.
  Copying only the drop counts is the next step.
- **The cost per packet rises under a share**, because slow sites have small batches, and a limited site sends each packet alone.
- No run had 24 servers or 40,000 sites. A site that ignores its limit is bounded only as before, by its backlog at the gateway.
