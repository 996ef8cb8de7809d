# The servers or the ledger grant a shard's lease

It supersedes the quorums of `witnesses.md`.

## Problem

Holder, standby and one server were a quorum, so nobody could replace those three. Two crashed hosts left 6% of the sites without
service until one returned, and half of the group left 22% (measured on real processes by a model that wrote none of the code). A
holder could also shrink its voters to those that it reached, so the lease and the ledger chose different sides. Required:

1. A side with a gateway, the ledger's quorum and over a third of the servers serves every shard within 3 s.
2. A holder that reaches two thirds of the servers keeps its lease without the ledger.

Every quorum of a lease must intersect every such side. That leaves two quorums, two thirds of the servers and the ledger, and no room
for the standby's vote. A holder with fewer servers and no ledger must stop: it cannot tell their crash from a side that takes over.

## Candidates

| Candidate | Verdict |
|---|---|
| A majority of the servers | Fails 1: half of the group could not take over. |
| Two thirds, and the holder removes silent servers | Fails 1 and 2 in Spin (`WITHOUT_FIXED_WITNESSES`). Zone A shrinks to itself and fails as B returns. |
| `stackbond-ledger` votes beside the servers | Not built. It keeps a takeover at 550 ms and survives an election, but needs the group key on every member, a further port, and a second rule for plain etcd. |
| Every linearizable read is a grant | Not built. The commit revokes it, so every takeover would wait 550 ms after its commit, and the ledger would get ten reads per shard and second for ever. |
| Reads are grants only while the record says so | Chosen. The holder sets `FALLBACK_LEDGER` when under two thirds grant, and clears it when they return. It works with any etcd. |

The price is paid only while over a third of the servers are down. A takeover then starts after 300 ms of silence and waits 550 ms
after its commit: 835 ms against 560 ms in the unit tests' virtual time. An election in that state stalls traffic for what exceeds the lease.

A holder that reaches at most a third of the servers, or of the members, gives up its witnesses. Otherwise nobody could replace it after
most servers have failed one by one, which worked before (`WITHOUT_RELEASE_OF_WITNESSES`). Giving them up sooner fails 2.

The rule that a holder stops 3 s after its last probe or read now limits only a group's only gateway, and only while it lacks the votes. For
other groups, `gateway remove` no longer has the routers' proof as a way around missing votes: the holder may have two thirds, so only `--stopped` helps.

A record of 0.3.0 counts as one of an only gateway, because its holder needed fewer votes. Its holder's restart or offer ends that lease.

## Two sides that both reach the ledger

Both meet requirement 1. The membership selects one, and the shards follow: a gateway replaces a holder that most members miss, and only
if it reaches over a third of them.

| Option for the evictions | Verdict |
|---|---|
| As before | Each side evicts half of the other in each round, and the evicted register again. A pair stalled every 8 s. |
| The first eviction's compare-and-swap names the winner | Not built. A side with 8 of 24 servers would often be first, and the winner's crash would delay the next eviction. |
| A monitor with a late target asks up to 32 members, and the smaller side waits 300 ms longer | Chosen. Both sides compute complementary results, and the commit's condition on the evictor's membership decides a race. Monitors that failed with the target no longer count, so two of five servers evict the others after 550 ms, not 1.5 s. |

An evicted server cannot tell a partition from the crash of all members. It asks through the ledger (`SideArbiter`).

## Wrong guesses

- **"A holder without lease and ledger should hand over at once."** `gateway_takeover.md` has the same guess. When the whole ledger failed,
  the holder noticed first (seed 843). It now waits until the standby would have noticed too.
- **"The first change of the voters can drop the witnesses."** That commit may wait for the ledger, and meanwhile both sets must grant. It only adds the ledger.
- **"Any working member should answer a challenge."** With two of six servers paused, a tie left a third of them as the members. They could end no lease, and kept the
  other four out (`zones` seed 310000087). So few answer only while they reach every shard, which cut that stall from 8.1 s to 3.9 s. The model lacks this case, because it has no paused servers.

## Results

Spin searches 2.3 million states of `shard_lease.pml` and finds each of its 11 planted defects; `shard_sides.pml` has 82,000 states and 7.

With 1,200 sites on 24 servers, simulated, the longest stall is 1.4 s after the loss of two gateways and a server, and 2.6 s after that of half of the group.

| Real processes on a busy machine, one run each | Before | Now |
|---|---|---|
| `minority_pair_keeps_shards` | While the fault lasts | 1.0 s |
| `even_split_orphans_half_of_sites` | While it lasts | At most 1.9 s |
| `partitioned_pair_stalls_repeatedly`, the sum over 60 s | Repeated | At most 1.6 s |
