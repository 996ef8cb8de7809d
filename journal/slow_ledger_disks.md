# Failover with slow ledger disks

## Problem

With every ledger member's disk limited to 100 operations per second, an owner's crash left 4 of about 1,700 orphans without service
for 3.2 to 3.5 s. An fsync then takes about 100 ms, and a step of Raft took 270 to 390 ms.

## What lies on the path

Two commits are necessary, one after the other: the eviction, and the new owner's record, whose condition is that eviction. Each
waits for the fsync in progress, then for its own on a majority, then for any flush of etcd's backend, which shares the disk. The
gateway's claim needs no commit. The client added up to three more waits:

| Cause | Cost | Change |
|---|---|---|
| A partial batch waited for the one in flight. The first coordinator's awards, or a monitor's redundant eviction, held back all other awards. | One commit | It waits for at most 50 ms, with at most four batches in flight. That is fewer requests than the 15 ms spacing allows on fast disks. |
| A probe that was 100 ms late stopped all commits until a member answered. Every 3 s the probe is a linearizable read, which waits for the backlog; the logs show such probes failing after 1 s in three of five failovers. | Up to 1.5 s | Only a failed probe stops commits. One that goes to a dead member is repeated when the client moves, as before. |
| A call was cancelled after 500 ms or at a change of member, although it usually applied. Its repetition then had to commit too, only to learn that. | One commit | The previous call stays open, and the first response counts. |

`SlowMemberTest` holds a member's responses in a proxy. Its first test fails on the old client. Its second does not, because the
stop after a late probe hid the cancellation; it fails if only the first two changes are made. The changes were not timed separately.

Merging the two commits, so that a winner evicts and takes over in one transaction, was not built. It would let one coordinator
evict without the monitors' majority.

## Measurements

Real processes on the same 74 virtual machines, in the order new, old, new: 40,000 sites, 24 servers, 5 ledger hosts at 100 operations
per second, and five crashes per run. The old build also lacks an hour of other changes.

| Client | Seed | Orphans over 3 s, of about 8,800 | Orphan stall p50 / max | New term p50 / max |
|---|---|---|---|---|
| Old | 851 | 291 | 1,925 / 3,894 ms | 1,819 / 3,780 ms |
| New | 851 | 0 | 1,622 / 2,917 ms | 1,573 / 2,897 ms |
| New | 852 | 42 | 1,606 / 3,199 ms | 1,532 / 3,101 ms |

The miss is smaller, and not gone. A failover with a third as many orphans takes 0.6 s less at the median, so the rest is
probably etcd's writing of the records, not the number of commits; that was not traced. Those runs had 3,000 sites, 6 servers, 3 ledger hosts at 100 operations per second, and five crashes per run.

| Client | etcd | Orphan stall p50 / max | New term p50 / max |
|---|---|---|---|
| New | As deployed | 1,004 / 1,842 ms | 942 / 1,780 ms |
| New | `--backend-batch-interval=5s` | 926 / 1,608 ms | 881 / 1,527 ms |

The guess had been that the backend's flush every 100 ms takes most of the disk. The flag gained 8% in one run, on other hosts, and was not adopted.
It was not tried at the full size, where it might gain more.

## The batch limit

The remaining time was our own flag. `--backend-batch-limit=500` makes a member flush its backend after every 500 writes, with two
fsyncs during which it applies nothing. 1,700 orphans are 3,400 writes. That also explains why a longer batch interval gained so little.

These runs delay each `fdatasync` of etcd by 100 ms with `strace -e inject`, and crash an owner of 1,700 bundles. They ran on a busy
machine, so only the large differences mean anything. The throttled disks were not measured again.

| Limit | New term p50 / max, per run |
|---|---|
| 500 | 2,196 / 3,156 ms; 1,679 / 2,261 ms |
| 1,000 (chosen) | 1,335 / 1,868 ms; 1,958 / 2,359 ms |
| 10,000, etcd's default | 1,204 / 1,791 ms |

The default would bring back etcd 3.4's copy of a large buffer for every request (journal/ledger.md).

## One slow or hung disk among fast ones

A member answers the local probe (`MemberList`) without its disk, and each successful commit postponed the one linearizable probe in 3 s.
So a busy client never left a slow follower, and any client needed up to 3 s to leave a hung one
([the bug](bugs/ledger_members/slow_member_disk_stalls_group.md)).

| Option | Verdict |
|---|---|
| Compare the members when a commit is late. | Not built. A client that only watches would still get its changes 3 s late. |
| Make every probe linearizable. | Not built, although it deletes a mechanism. A probe that fails stops the commits, and linearizable ones fail at every election and on uniformly slow disks (see above). |
| Compare the revisions in two members' `Status`. | Not built. It needs two calls per probe as well, and a second rule for moving. |
| Send a linearizable read beside each probe while the watches are silent for 100 ms. Only its comparison with the other members counts, not its failure. | Chosen. A busy member's watches are not silent, so a burst adds few reads. |

`ledger_benchmark --members 3 --subscribers 30000` on three CPUs of a busy machine, twice each in turn, with 24 clients:

| Client | etcd, idle | Clients, idle | etcd at 100 commits/s | Snapshots in the bursts |
|---|---|---|---|---|
| Before | 0.158, 0.172 cores | 0.050, 0.059 | 0.85, 0.83 | 0 |
| After | 0.215, 0.208 cores | 0.075, 0.067 | 0.96, 0.97 | 0 |

The highest commit rate was 9,900 and 14,800 a second before, and 10,600 and 14,400 after, so that machine could show no difference.

No choice of a member helps against a slow leader. Each supervisor already writes its disk version five times a second, and now
publishes how long that takes. A leader whose last two writes took 200 ms each, or 100 ms per `fsync`, calls `MoveLeader` if a quorum
of voters is at least twice as fast. Judging by the commits' latency instead would pass the leadership around when all disks are slow.
etcd without `stackbond-ledger`, as in the lab, keeps a slow leader.
