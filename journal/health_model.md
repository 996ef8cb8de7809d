# One health model

## Problem

`status`, `/readyz`, the alert rules and the web page each had rules of their own, and each was wrong in another way. With
one of four shards unserved, every healthy server answered 503, `status` said "0 of 4 ready", and `drain` refused. With all
servers dead, the page kept "Active bundles 16" in green, because only a surviving server evicts an owner in the ledger.

## Where the rules live

| Option | Verdict |
|---|---|
| In PromQL, with `status` querying Prometheus | Not built. `status` must work on a group without Prometheus, and during its outage. |
| In every server, each querying all others at a scrape | Not built. It costs N² connections, and nobody reports that all servers are dead. |
| **In `stackbondctl`, with `web` exporting the result** | Chosen. One pure function from observations to problems; an alert rule only selects a code. |

The price is one more service. `StackbondHealthUnknown` fires without it. Rates stay in PromQL, because one observation
cannot see them. The flood limits therefore exist twice: `status` samples a gateway's counters 100 ms apart, which would miss
a flood between two scrapes.

A message is a label of the metric. In the first draft it held counts, and each change would have restarted the alert's
`for` period. Messages now hold no changing figure, and the rules aggregate the label away and look it up for the summary.

Readiness is a property of one process, so it is one function in `wire/readiness.h`. A server is ready with one reachable
shard. A shard that it alone misses is a problem of the group, not a reason to withdraw its route.

## Counters that fall

`unconfirmed` falls when a site later confirms packets, and any total can fall when a standby's replica is behind.
Prometheus takes a fall for a restart and counts the whole total again.

| Option | Verdict |
|---|---|
| Export `unconfirmed` as a gauge | It leaves the other totals. |
| Add up the increases between scrapes | A scan that a handover cuts short would count most of the total twice. |
| **Export the highest value so far** | Chosen. It is never below the true total, and covers every counter in one place. |

## Telling the owner about channels

Only the agent knows of a channel that never reached this owner, and it notices an idle channel's failure first.

- A new frame type would make an owner of 0.2.0 drop the whole datagram as malformed. That owner ignores everything after a
  padding byte, so the report travels there.
- The settings frame is repeated in every datagram until it is confirmed, and up to 328 bytes of names would not fit beside
  data. The report has a datagram of its own, once a second until one arrives.

The diagnosis compares a channel's estimated capacity with the most that it has carried in the term. In the lab, with one of
four channels slowed to 20% beside a satellite, it named that channel and no other in 30 of 30 samples; before, in 1 of 30.
The old finding `channel_slow` reported a decision of the scheduler and no fault, and is gone. A new term forgets the peak.
The agent could carry it, but the released agents would then have no diagnosis at all.

Wrong guess: that the agent should filter the router's own multicast listener reports. It worked, and was removed again once
the gateway ignored them, which covers released agents too.

## History

| Option | Verdict |
|---|---|
| Gauges of the current rate | One sample of 1 to 2 s per minute misses most traffic. |
| The session's byte totals as counters | A new owner takes them from the agent, rounded down, so they can fall. |
| One exporter for all servers | A single process would carry 1.1 million series, and its outage would blank every site. |
| **Counters of the term, from each owner** | Chosen. A new term is a true restart, and queries sum over the owners. |

A change of owner loses the traffic between the old owner's last scrape and the new one's first, at most two minutes of the
rate plot. Generated samples take 3.2 bytes each, mostly for the four counters.

On a busy 32-core machine, a server with 1,660 bundles of four channels under `stackbond-lab run` answered a scrape of 2.8 MB
in 0.10 to 0.16 s. That took about 70 ms of CPU time outside its worker, once a minute, and the worker's share was within the
noise of ten scrapes. Prometheus needed 0.075 to 0.078 cores and 2.2 to 2.3 GB for 40,000 sites in three runs on an idle host.

With 400,000 subscribers on the busy machine, `show bundles` took 7.7 s and 0.8 GB, a page of 100 took 0.06 s, `status` 0.15 s,
and a search on the page 0.12 to 0.21 s.
