# The cost of a join, and of a search

## Problem

A join cost about 5 ms of CPU over all processes, and 30,000 dials in 5 s need about 1.5 ms. Overload fed itself: late answers
caused refusals, probes and port changes. The longest join of every large run was just under 1 s.

All real-process figures are single runs on 8 of 32 vCPUs, on a machine with a load of 25 to 60. X25519 took 65 us there and
39 us on an idle core. The changes were measured in two groups, so their separate gains are counts, not times.

## Where it went

`perf record` of 1,000 dials per second on 24 servers, in ms per join above the idle cost: control threads 1.8, workers 1.5,
agents 1.2, etcd 1.1, its clients 0.5. At that rate most of it is wake-ups with cold caches. Inside etcd, applying transactions
took 40%, and the rest was Raft and gRPC per request: about 3 ms for a request over five members, whatever it held.

## Changes

| Change | Gain |
|---|---|
| A slow channel joins by a receipt on a fast one, and probes sparsely until that is overdue | Requests on a satellite channel 10 to 5, probes 13 to 2. Join p99 643 to 369 ms (simulated). |
| A pending session is committed only if unconfirmed after 200 ms | One commit per redial instead of two, and none before the acceptance |
| The award carries the coordinator's handshake state | X25519 operations per new bundle 12 to 10 |
| A refusal is encrypted under the first message's chaining key | 7 operations to 2 per refused channel |
| The channels of a refused site take turns, and `no_quorum` backs off | Under 30 refusals in 30 s instead of about 96 (simulated), and half the dial rate when the ledger returns |
| One channel leads a search; the first port change waits 400 ms and requests no relay; a new term ends the relay request | At most 24 probes in 500 ms instead of 40 (simulated). Orphans had been relayed for 10 s after a failover. |
| Busy clients start batches at multiples of 15 ms, or 45 ms for a redial; no gRPC window pings | etcd 1.8 to 1.3 cores at 1,000 redials per second, and no clear change for new bundles |
| A 2 ms batch interval for the control thread; bids serve during the next round | Control threads 2.3 to 1.75 cores in the same runs. The interval is 1 ms again: with 40,000 sites, `bid_flood.toml` had a server-side join p99 of 75 ms and an orphan stall p50 of 522 ms at 2 ms, and 44 and 440 ms at 1 ms (one run each). |
| Bids serve for 400 ms, unless an award is declined, the group changes or they would cause a refusal | Bid rounds in the same load 730 to 230 |

| Load | Before | After |
|---|---|---|
| 7,500 sites on 6 servers dial and redial at 1,500 per second (after: without the last two rows above) | Invalid, 14,920 late joins, 1.17 million datagrams from sites, 106 CPU-seconds | Passes, 0.48 million, 89 CPU-seconds |
| 4,000 sites on 24 servers, at 1,000 per second | Invalid twice, 2,853 and 2,521 late joins, 111 and 114 CPU-seconds | Passes twice, 91 and 102 CPU-seconds, of which 40 are idle cost and start-up |
| An owner of 1,200 of 7,200 bundles crashes | Invalid; stall p50 1,311 ms, 5,377 upstream packets lost, 53,927 channel moves | Two runs: p50 557 and 664 ms, max 918 ms, none lost, about 1,000 moves |
| 4,000 sites wait for a stopped ledger | Not run | They join over about 3 s, with no violation. |
| 1,200 orphans, simulated | Stall p50 391 ms, max 500 ms, 216,000 datagrams | 393 ms, 529 ms, 144,000 |

**The 1.5 ms is missed.** At 250 dials per second and server a join still costs about 3.2 ms on that machine: etcd and its
clients 1.2, X25519 0.65, and the rest datagrams and wake-ups. The larger gain is that a busy group no longer collapses.

Idle sites, measured in the same way: the group takes 1.3 cores without a site, and 1.65 with 8,000. Five servers with 1,667 sites each
take 0.07 cores each beside 0.3 for etcd, which extrapolates to 2.2 to 2.6 cores for 40,000 sites. A keepalive every 700 ms is most
of it, and a longer interval would delay the discovery of a new owner beyond 1 s.

## What failed

| Attempt | Result |
|---|---|
| One flat etcd transaction per batch, with shared conditions tested once, and the nested form only after a conflict | The profile promised 12%. `ledger_benchmark` had 23,900 commits per second against 25,800. Dropped. |
| `GOMAXPROCS=1` for the lab's etcd | 1.83 cores against 1.87 |
| OpenSSL's X25519 without its key derivation | 43 us against libsodium's 39 |
| Never committing a pending session | Seed 31000794 missed the resume limit by 0.1 s: a satellite-only site lost its session with the owner. Hence the 200 ms. |
| Forgetting the request of a lost pending session | Seed 33001485 joined a satellite channel after 1,103 ms, because the agent could no longer read the answer on its way. It now keeps that request. |
| Accepting a pending session in the second before a stopped ledger is noticed | The site waited without a refusal (`JoinWithoutALedgerQuorumIsRefused`). Its next request is now refused, which ends that session. |
| Fewer join requests without the receipt | Rejected on paper. Burst loss is per datagram, so late satellite joins would be ten times as frequent. |
| Awarding each 15 ms of auctions to a few servers, to cut etcd's requests | Rejected on paper. It forfeits the preference for a server that has one of the channels. |

## The joins just under 1 s

The guess was a slow tail in the servers. The checker subtracts an outage from a join only if the join exceeded 1 s, so with
enough sites the longest reported join approaches 1,000 ms by construction. The margin was thin all the same: a 640 ms round trip,
250 ms of unexcused loss, and a timeout of 250 ms that took precedence over that of an urgent request while the group was busy.
Now a satellite channel needs one trip of 320 ms, downstream loss on it does not matter, and the urgent timeout always applies. A
site with only satellite channels keeps the old margin. `bench/soak.py --duration 150 --seed 7` had no late join; the full
30 minutes were not repeated.

## Two defects that this exposed

- With the satellite channel usable 300 ms sooner, a test with a full pool lost packets. Repairs could take the slow channel, and
  a packet that it lost was past its deadline before its first repair. Every packet now gets one repair, on a fast channel.
- If a bundle's previous and new owner were its two coordinators and could not reach each other, the site waited for its 2 s
  rejoin. The request now returns through the ingress server (`SiteFindsANewOwnerThatThePreviousOneCannotReach`).

## Repeats from new ports

Trying a new server with each repeat had raised the control messages per join from 5.7 to 9.0, and moved each satellite channel twice.
A count by type in a simulated `bid_flood.toml` at a scale of 0.2 gave, per site: 10 acknowledgements, 11.5 requests over two hops, 5.3
replies and 2 for the award.

| Change | Gain |
|---|---|
| The first copy of a request is not acknowledged, a repeat in a term goes straight to the owner, and the channel keeps its first port. The same step raised the timely ports of a satellite in a term from four to seven. | 9.3 to 7.3 messages at that scale, where bids are 2 of them, and 17,930 to 519 channel moves. Late joins in 10,000 seeds fell from 35 to 22. |
| The award's request is not forwarded again | With the row above, 5.3 messages on real processes with 40,000 sites |
| Above 100 per second, a server drops the repeats whose owner it has just heard | 4.3 messages in `bid_flood.toml` on real processes |

`fast_dial.toml` at full size, with `--traffic-scale 0.05 --max-interactive-pps 100000`, needs about 25 of the 32 idle vCPUs in its
storms. After the first two rows it had 4 late joins, with 59,000 cookie challenges because the repeats exceeded the limit of 2,000 new joins per second.
Doubling that limit alone looked like the cure and was not: three runs were invalid, with 23,000 to 45,000 late joins.
With the third row it passes three runs of three, with 356 to 11,225 refusals and a longest join of 989 ms. Those runs also had faster workers and the longer time on
the first port, so the gains are not separate.

Repeating every 50 ms for the whole first second without a term gave a fast channel 19 ports instead of 13. It exceeded what a channel of
12.5 kbit/s carries, and was reverted. The 22 late joins above were counted before that.

The late joins that remain need half or more of the routed servers to fail together. The router's hash then sends all timely ports to
them with a probability of up to (2/3)^7, and no number of ports makes that zero.

A site with only geostationary channels and a lost pending session needs up to 3.3 s after the ledger returns. Counting its retry delay
from the request instead of the refusal changed nothing, because its channels already take turns. Three and a half round trips follow
that delay, of which the probe before a new session's first data could go. That is not built.
