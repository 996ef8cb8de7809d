# Many small shards, placed by the gateways

## Problem

A gateway was one thread with one shard and one standby. Five things went wrong on real processes:

- The standby of a crashed gateway got twice its load, and its kernel dropped 107,000 and 209,000 packets in two runs.
- The standby was the next identifier, which could be on the same host.
- A takeover read every bundle record: 0.63 s with 40,000 subscribers, and over 12 s with 400,000.
- A holder without a core link stayed the holder, and one with 10 to 30% loss stalled its sites for up to 6.3 s.
- 0.55 s of a crashed gateway's downstream traffic was in no counter.

`Shard` also inferred its state from five roles, a proposed record and six optional members.

## ECMP instead of shards

Every gateway could forward downstream for every bundle, with the router spreading packets by ECMP. It was not built, so
it has no figures.

| | Shards | ECMP |
|---|---|---|
| Downstream after a failure | BFD, then the takeover: 650 ms | BFD alone: 200 ms |
| Upstream after a failure | The same | The same, because the fence needs one gateway per bundle and a lease |
| A claim, a hold, a fence | One gateway | All gateways, or a move loses or reorders packets |
| Counters | One writer per bundle | A sum over all gateways, and one failure makes every bundle's total doubtful |
| A flood toward one site | One limit | N limits |
| Order of a site's packets | Kept | Kept per flow only, and lost at each rehash |

TCP needs both directions, so the faster downstream would shorten no real stall. It would cost O(gateways) per join.

## Dividing a pool

| Option | Verdict |
|---|---|
| Hash bundles onto shards | The core would need a host route per subscriber. |
| Equal blocks of each pool | Chosen. Three addresses per block are unused, under 5% by default. |
| Rewrite the pools of release 0.2.0 into blocks | It would move every record and counter, and break static routes. Such a pool stays one shard. |

32 is the default because it gives six gateways of four threads an even load, also after a failure. Trunks are per thread,
so more shards cost only lease heartbeats and routes.

## Placement

A leader that writes assignments needs an election and its own view of who is alive. Instead every gateway computes the
same ranking per shard from the registered gateways, and liveness comes from the offers that the lease already had.
Drained gateways stay in the ranking, so a drain moves only their own shards. Plain rendezvous hashing was rejected on
paper: with 32 shards on 6 gateways it regularly gives one of them 8 or 9. The greedy pass gives 5 or 6.

## A warm standby

A new holder must know every epoch that its predecessor may have admitted.

| Option | Verdict |
|---|---|
| Watch all bundle records | Every thread would see every join of the group. |
| Replicate each claim before accepting it | Puts the standby into every join, and still reads everything at a cold start. |
| Write a notice under the shard's prefix with every commit | Chosen. It costs a second key per commit. |

The standby only stores the notices. After the takeover a claim applies its own bundle's notice first, and the rest
follow at 256 per poll, so nothing has to be merged with the replica. A gateway also keeps a shard's bundles when its
role ends, because removing 12,000 of them from the kernel's table would stall the thread.

## When a holder gives way

For the core path, the first idea was that the standby probes the shard's own address. That returns only if the core
already prefers the standby, and a holder that withdraws first would move its shards whenever the router fails. The
standby therefore has an address of its own.

The rule for trunks took three attempts. The table has the worst stall of 24 simulated seeds, in ms, with 4 servers, 4
gateways and loss at one gateway. The simulator's TCP retransmits after 200 ms, and the real one after 12 ms.

| Rule | 30% toward the servers | 30% on all its links |
|---|---|---|
| Most of the holder's trunks are late | 2,804 | 4,540 |
| The same, with a trunk to every thread, and keeping the standby while trunks are late | 1,216 | 3,629 |
| Far fewer working trunks than the standby, where late needs retransmissions | 537 | 2,990 |

With loss on all links, 23 of the 24 seeds stay under 2 s. In the bad ones the holder removes its standby before it
notices its own fault, and the handover then has to cross the lossy link.

## Wrong guesses

- **"A gateway can judge its trunks alone."** One without shards had no trunks, looked healthy, got its shards back
  after 3 s and stalled them again. In a group without servers, shards moved back and forth for ever.
- **"Late heartbeats mean loss."** Three servers on one CPU answered late on their busy trunks. The gateways handed over seven
  times, each handover ended all terms, and the new terms fed the overload. With retransmissions required, one handover
  remained, because trunks recover from a common pause at different times. The standby now reports its minimum over a second.
- **"What a standby has queued can always be delivered."** After a route had flapped, the holder had already delivered
  later packets. Three random seeds broke the downstream order.
- **"A holder writes at once what it has accepted."** It now batches, so a packet without a deadline could outlive the
  commit that names a standby. The model's `WITHOUT_WRITE_BEFORE_PROPOSAL` shows the violation.
- **"A closed connection after forwarding means success."** 15 packets went into a connection that the successor had
  given up. The successor now confirms the end of forwarding.

## What remains

A holder without a standby must keep writing without a ledger quorum. It cannot tell that from being cut off, so nobody
may replace it. A shard is in that state for a few hundred milliseconds after each move, and about 1 of 150 random seeds
fails on it. Naming the previous holder as the standby in the handover's commit would close that window for planned
moves, but a gateway would have to forward and stand by at once. The servers' votes later removed the case ([witnesses.md](witnesses.md)).

## Results

These are single runs of a development build on real processes, on a 32-core machine with a load average of 15 to 55.
They are for debugging. The scenario is `peak_gateway_crash.toml`, shortened to 34 s, with `--scale 0.1` (850 sites, 1.5
Gbit/s), four gateways of two threads and 32 shards. Every run passed the checker.

| Fault of one gateway for 6 s | Longest stall in ms |
|---|---|
| Crash | 645, 656 |
| Pause | 730, 643 |
| Partition | 839, 634 |
| Lost core link | 420 |
| Lost routes | 430 |
| 30% loss toward the servers | 549, 258 |
| 10% loss toward the servers | 119 |

The second figures are from the final version. In those runs no surviving gateway dropped a packet. The first runs of the pause and the
lossy link dropped 2,004 and 12,732 packets at a full trunk, while builds ran; which gateway dropped them was not determined.

A rolling restart of four servers and three gateways with 2,000 sites lost nothing, and the longest delay was 72 ms.

The next table has the longest gap of a ping through a crash, in ms, with two gateways of one thread. The survivor takes
over 16 shards at once.

| Version | Ping from | 2 subscribers | 400,000 subscribers |
|---|---|---|---|
| Each shard handles 128 notices per poll | The site | 564 to 603 | 695 to 738 |
| The thread handles 256 per poll | The core | 900 to 931 | 934 to 951 |
| The owner also announces its new term unasked | The core | 547 to 588 | 588 to 644 |

The first guess for the 130 ms of the first row was the checkpoint, which visited every chunk of subscribers without
accounts. Bounding that changed nothing measurable. The remaining 50 ms probably come from one pass over the 200,000
bundles of the acquired shards. The recorded interval in which the core sent to the dead host was 211 to 256 ms.

## The queue after a handover

The first rolling restart with 40,000 sites and two gateways lost 7% of its downstream packets. The new holder released 2,048 queued packets per poll
while more arrived, so its queue stayed full until the traffic ended. A poll now shortens the queue by that many. These are single runs on an idle machine.

| Run | Downstream delivered | Where the rest went |
|---|---|---|
| Two gateways, 42 s, a fixed release | 77% | 1,273,000 packets at the full queue, and 178,000 others |
| The same, a shrinking queue | 90% | 616,000 at the ring; 9,600 without an owner; a few each of 6,437 sites in no counter |
| Four gateways, the whole scenario, a shrinking queue | 100% | |

The second row is unsolved. Its thread is probably saturated, which was not profiled, and the source of the uncounted packets is unknown.
