# Planned moves

## Problem

A failover loses the downstream packets that are with the old owner, and needs two round trips before the new owner can
send: the site has to find it first. A drain must lose nothing and stall at most 200 ms longer than one round trip.

| Option | Verdict |
|---|---|
| Resign, as for a lost gateway | Not built. It loses everything queued or in flight downstream. |
| Copy the whole link state to the new owner | Not built. Every field of the sender and the reassembler would become wire format, and the epoch must change anyway. |
| Resend the unconfirmed packets in the new term, and let the agent drop duplicates | Not built. It has the same stall of one round trip, and needs a change in every agent. |
| Hold at the gateway, flush, and hand over paths and measurements | Chosen. Agents see an ordinary announcement. |

## What each part gains

Simulated with `stackbond-lab simulate`: one server of four is drained, on the lossless profiles of
`lab/scenarios/rolling_restart.toml`, with a packet every 20 ms on each interactive flow. Each figure is the worst delay of
such a packet above its fastest channel's, in ms, from one seed. Each column after the first switches one part off.

| Sites | Round trip | All parts | No paths in the award | Queue is flushed, not returned | No null datagrams |
|---|---|---|---|---|---|
| 50 with four channels, 1.5 Mbit/s each | 24 | 40 | 82 | 57 | 46 |
| 50 with two cellular channels | 56 to 114 | 108 | 214 | 112 | 117 |
| 50 with two geostationary channels | 624 | 680 | 1,324 | 1,333 | 680 |
| 2 with four channels and bulk TCP down | 24 | 64 | 94 | 115 | 70 |
| 2 with four channels and bulk TCP up | 24 | 95 | 113 | 95 | 100 |
| 4 with DSL and cellular, 31 Mbit/s each | 24 | 119 | 138 | 119 | 111 |

No run lost a packet. Without the paths or without the return of the queue, geostationary sites miss the target.

**A wrong guess.** The backlog of the pause was expected to trigger the queue manager on every busy site, so congestion
signals are suspended for 3 s in a new term. That changed none of the runs above. It saved 2 queue drops only on four
geostationary sites at 31 Mbit/s each. It stays, because the promise is no loss at all.

## Decisions in the control plane

- **The owner auctions.** Going through the coordinator would need a resignation commit before the winner's, which doubles
  the ledger's part of the stall, and a bundle would be paused before anyone was known to want it.
- **The drain has a key of its own.** A server takes any change of its member record for an eviction.
- **One auctioneer counts its awards once.** Coordinators count each award once per coordinator, since all see the same
  bids. Counted once, the bundles of a rolling restart go to the server that has just returned: 834 moves for 800 bundles.
- **`stackbondctl` plans a rebalance.** Servers that each shed towards the mean would overshoot the same empty server.

## Real processes

All runs shared a 32-core machine with other work, at a load average of 60 to 95, so scheduling delays are in every figure.
They use `lab/scenarios/rolling_restart.toml` with `--scale 0.02 --traffic-scale 0.3`: 800 sites at 0.37 Gbit/s.

| Restarted | Packets not delivered | Worst added delay |
|---|---|---|
| 24 servers, 2.3 s each, of which 1.5 s is the wait for the router | 0 of 4.6 million | 83 ms |
| 24 servers and both gateways | 14 queue drops of 7.3 million | 468 ms |
| 2 of 6 servers and both gateways, three seeds | 0, 0, 0 | 342, 111, 115 ms |

Three runs with 5,000 sites on four servers prove nothing: the servers were starved of CPU, as they were in a run without
any restart, and two of the three were invalid. Simulated, that case lost nothing and added at most 31 ms. The first two
showed about 12 port changes per move, though. Each new term makes a site probe all of its channels, and in a rolling
restart one server receives every bundle, so the rate went from 2,000 moves a second to 500 per worker. A fourth run, at that rate
and with less contention, was valid: 5,000 sites on four single-worker servers at 65 Mbit/s, up to 1,667 moves and 4.8 s per
restart, no packet lost, and at most 89 ms added. It does not separate the gain of the lower rate from that of the quieter
machine.

## Random simulations

Maintenance races with the faults in 40% of the seeds. The first 1,500 seeds broke no safety promise, and one missed the
resume limit by 0.2 s. Its plan changed the traffic keys every 200 datagrams, which on a site at 0.3 Mbit/s was more often
than once per geostationary round trip, so the satellite never contributed. A term now lasts at least 3 s before its keys
change. The real limit takes hours to reach.

A later seed drained two of three servers, one of which could not reach the third. Its channels moved there, its bundles
could not, and they were silent for 4.5 s. A draining server now resigns when no undrained member answers for 1 s.
