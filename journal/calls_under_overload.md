# Calls pass an overload's backlog

## Problem

With the [fair share](fair_share.md) alone, a sudden overload by uploads delayed calls by 1 to 2 s, and workers fell to a fifth of their capacity.
A limit reaches the sites about 150 ms after the overload has begun. What they have sent by then is a backlog of 200 to 500 ms, and a call
cannot pass the earlier packets of its own bundle, because the bundle is one ordered stream.

## Design

The owner finds the calls (`CallDetector`) and reports each such bundle once per second. The *whole bundle* then goes first.

| Stage | Mechanism |
|---|---|
| The site's rate limit | A call borrows up to 250 ms of it. |
| The ingress server's ring | The BPF program has a second ring for those bundles. A worker reads the first for at most 4 ms at a time. |
| The tunnel's socket | It is read in full. It has no priority. |
| The trunk's socket | A gateway reads up to 1 MiB per trunk and iteration, which costs far less than the writes. |
| The gateway's writes | Each bundle has its own backlog. Those with a call get 15 of 16 turns, and three times the budget. |
| The gateway's ring | Under a limit, packets older than 40 ms meet the share again, which falls with their age. Packets like voice pass. |

A site can fake a call, but gains no rate: its owner refuses its datagrams and stops the reports 2 s after it has begun to ignore its limit.

## Steps

Real processes, 1,000 sites, `overload_servers_upstream.toml` and `overload_gateways_upstream.toml` of the stress review. One run each, on seven CPUs of
a 32-vCPU AMD EPYC that was compiling, and whose speed varied by a factor of two. Only large differences count.

Three workers with half a CPU, offered 1,350 Mbit/s upstream:

| Version | Mbit/s upstream in the 10 s | Calls' p99 |
|---|---|---|
| Before | 96 to 489 | 709 ms |
| Turns among the bundles in user space, while the ring is 30 ms late | 39 to 80 | 815 ms |
| Also: drop what has waited for 40 ms | 11 to 78, and not normal 5 s later | 1,606 ms |
| Turns, no drops, and longer timeouts while the owner is late | 67 to 162 for 4 s, then up to 510 | 167 and 248 ms |
| A second ring in the kernel instead of the turns, and longer timeouts (chosen) | 720 to 914 | 48 ms |

Two gateways with a fifth of a CPU, offered 900 Mbit/s upstream:

| Version | Calls' p99 | p99 in the first second, and later |
|---|---|---|
| Before | 1,933 ms | 1,909 and 1,000 to 2,000 ms |
| A backlog per bundle, and calls first | 1,696 ms | 1,155 and 1,100 to 1,900 ms |
| Also: a call passes the site's rate limit | 1,020 ms | 1,212 and 73 to 98 ms |
| Also: batched writes to the core, a pool for the backlogs, three times the budget for calls | 221 and 442 ms | 455 to 758, and 40 to 70 ms |
| Also: reading ahead on the trunks, and a cut one iteration sooner | 156 to 330 ms in four runs | 258 to 602, and 40 to 140 ms |

## Wrong guesses

- **The backlog was not the main cause at the workers.** A receipt states when the kernel got a datagram, so a site's timeouts exclude the server's queue. They
  have a margin of about 40 ms. Beyond that, every site repaired its window and probed on all channels, which kept the worker late. Turns made that worse, because
  a heavy bundle then waits for longer than in one queue. `OwnerLoad::is_late` now adds 400 ms at both ends. It was not measured without the second ring or the turns.
- **A copy is not cheap on a starved thread.** Moving datagrams from the ring to queues took 1 µs each, and page faults for the growing queues 28% of the first second.
  The queues then held seconds of duplicates. The ring bounds that by itself.
- **Dropping late datagrams** was meant to give the sites timely receipts. They repaired at once: 1.7 million drops in 10 s.
- **Calls waited at the site, not at the gateway,** once the share had settled. At 192 kbit/s they lost their priority to the queue that the limit gave them.
- **A growing upstream backlog is not always an overload.** The owners hold their records while a gateway is silent, and send them just after its stall. Two
  short stalls then caused a cut at 75% load. `UpstreamBacklogTest` has that case.

## What is not achieved

- In the first second of a sudden overload, the calls' p99 is 70 to 200 ms, and up to 600 ms on a gateway thread with a tenth of a CPU.
- If only the owner is slow, and not its peers, calls wait in its tunnel socket until the sites follow the limit. That was not measured.
- TCP channels have no second ring. A call inside a VPN that also carries large packets is not detected.
- Agents of release 0.3.0 keep their short timeouts and their backlog of 3 s.
- A channel that fails while the owner is late is replaced 400 ms later.
