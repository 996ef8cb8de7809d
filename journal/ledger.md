# Bids choose, etcd commits

## Problem

Bidding cannot give a bundle one owner: a paused owner looks like no owner, so a second one wins. Something must order
the ownership changes. It has to take 6,000 to 15,000 commits a second in a redial storm with a join p99 of 50 ms, take
1,700 at once after a crash, and resume within a few hundred milliseconds when the failed server also hosted its leader.

| Option | Verdict |
|---|---|
| Bids alone | Not built. No timeout distinguishes a paused owner from a dead one. The Spin model finds the violation when the compare-and-swap is removed (`model/check.sh WITHOUT_COMPARE_AND_SWAP`). |
| Embedded Raft | Not built. One process fewer, but storage, snapshots and repair would be ours. |
| etcd with batched compare-and-swaps | Chosen. It meets the rates, at a CPU cost far above what was expected. |

## Conditions

Measured on real processes with `ledger_benchmark` (`tests/etcd/benchmark`, built at `-O2`): five etcd 3.4.23 members on
loopback with their data on a virtual disk, 24 clients in one process, 40,000 records of up to 300 bytes, and 2,049
watches. The host was a 32-core AMD EPYC virtual machine that also ran compilers. **Every row is a single run, and the
runs were not alternated.** CPU figures are more reliable than latencies. CPU is the sum over the five members.

## Commit rate

The first client, with etcd's default buffer, on a nearly idle host:

| Load | Result |
|---|---|
| 100 commits/s | p50 3.5 ms, p99 6.6 ms |
| 6,000 commits/s | p50 15.5 ms, p99 37 ms |
| 15,000 commits/s | p50 18.3 ms, p99 39 ms |
| 30,000 at once | 41,000 commits/s |
| 1,700 at once from 24 clients | slowest 87 ms |
| 1,700 at once from one client | slowest 35 ms |
| Adding 40,000 subscribers | 2.0 s |
| Snapshot of 40,000 records | 186 ms |

On a busier host, p99 at 6,000 and 15,000 commits/s was 45 to 139 ms over seven more runs with the settings below, so the
50 ms join target has little margin when etcd shares its cores. A site that replaces its session needs two commits.

Concurrent transactions travel as the nested transactions of one request. etcd evaluates all their conditions before any
write, so two that share a written key must not share a request: two servers could otherwise evict each other.

## etcd's CPU cost

That run used 1.09 cores when idle and 19 cores at 6,000 commits/s.

The first guess was Go's scheduler spinning on 32 threads. It was mostly wrong: fewer threads saved CPU under load only by
adding latency. etcd's source gave the cause. In 3.4, every read and every transaction copies the backend's write buffer
at its largest size so far (`bucketBuffer.Copy`), and provisioning had grown it. Each liveness probe, a read of one absent
key, paid for that copy.

| Change from the first run | Idle | At 6,000/s | p99 at 6,000/s |
|---|---|---|---|
| None (two runs) | 1.09, 1.13 cores | 19.2, 14.9 cores | 37, 52 ms |
| `GOMAXPROCS=2` | 0.73 | 7.8 | 89 ms |
| `GOMAXPROCS=4` | 0.71 | 13.4 | 67 ms |
| `GOGC=400` (host overloaded) | 0.66 | 5.8 | 139 ms |
| `--backend-batch-limit=500` | 0.48 | 7.5 | 45 ms |
| Probe with `MemberList` every 150 ms instead of a read every 100 ms | 0.32 | 11.7 | 71 ms |
| That probe, the batch limit, `GOGC=400` and `GOMAXPROCS=4` | 0.34 | 7.2 | 50 ms |

The probe and the batch limit were kept; that exact pair was not run. The new probe also cut the 24 idle clients from 0.17
to 0.09 cores. `MemberList` with etcd's require-leader metadata touches no key and still fails on a member that has lost its
leader. One probe in 3 s remains a linearizable read. The share of the remaining 0.3 cores that is Raft's 25 ms heartbeat
was not measured.

## Failover

A paused or partitioned member gives no error. Short deadlines on every request would detect it, but would also multiply
the load on a cluster that is merely slow. The client instead moves only when another member answers while its own does
not, and repeats a commit when the Raft term rises, because a follower forwards a proposal only once.

Time from the fault until a commit started at that moment completes, and until each client's watch reports a write started
at that moment. Four trials of 24 clients each:

| Fault | Commit p50 | Commit max | Watch p50 | Watch max |
|---|---|---|---|---|
| Follower killed | 6 ms | 87 ms | 11 ms | 334 ms |
| Leader killed | 159 ms | 520 ms | 188 ms | 631 ms |
| Leader paused | 231 ms | 431 ms | 385 ms | 594 ms |

These are from the first client, which probed every 100 ms and gave its member 20 ms after another one's answer. The
present values, 150 ms and 40 ms, should add up to 70 ms for a silent member (extrapolated). The trials with a paused
follower are left out: the benchmark paused the member that it had just killed, which no client was using. It now rotates.

Moving is not free of false positives. With the first client, the burst of 30,000 commits caused 59 to 295 watch snapshots
in each run, which means that clients left a healthy member. Both runs with the present client had none. Clients do not
move back, so a restarted member has no clients until another one fails.

## Watches

These choices follow from etcd's source and were not measured separately.

- A watch subscribes first and reads its snapshot second. In the usual order it starts in the past, and etcd serves such
  watches from a loop that runs every 100 ms.
- A replay decodes all history since its start revision under the lock that writes need. A watch that is over 1,000
  revisions behind reads a new snapshot instead.
- A replay starts at the last reported revision, not after it. etcd accepts a start at its compaction revision although the
  deletions of that revision are gone.
- Progress requests cannot advance a quiet watch: in 3.4 the reply can overtake events.

## The client as built

Each process talks to one member at a time, chosen at random, from a thread of its own.

- **Commits** are compare-and-swap transactions. Concurrent ones share a request, up to 127 at a time. While a client is busy, fewer than
  64 wait for the next multiple of 15 ms on the wall clock, or of 45 ms if none of them holds up a join or an orphan. A request is sent again when the member or the Raft term changes.
- **Watches** share one stream. After a change of member, a watch replays the changes that it missed, or reads a new
  snapshot if its last change is over 1,000 revisions or a minute old. So does every watch of a process that was
  paused for a minute, because etcd before 3.4.31 can skip compacted changes without a notice.
- **Another cluster** behind the same endpoints ends the process, because the revisions that it knows are then meaningless.
- **A paused or partitioned member** gives no error, so an idle client probes its member every 150 ms. After 100 ms
  without an answer it probes all members, and moves only if another one answers while its own does not.

`build/release/tests/bin/ledger_benchmark` measures it with five members on loopback, 24 clients and 40,000 records.

## etcd's flags and versions

It was tested with 3.4.16 and 3.4.23. Before 3.4.21, a ledger of one member can lose a confirmed write in a crash.

| Flag | Why |
|---|---|
| `--heartbeat-interval=40 --election-timeout=200 --pre-vote` | Orphans wait for a new leader if their owner hosted the old one. The default election takes 1 to 2 s. |
| `--auto-compaction-mode=periodic --auto-compaction-retention=5m` | stackbond never compacts. Without this, the history grows until the disk is full. |
| `--quota-backend-bytes=-1` | 3.4.23 does not apply its quota to stackbond's nested transactions. 3.4.16 does, and then refuses even a backup until an operator defragments it. |
| `--snapshot-count=10000` | etcd keeps this many requests in memory, and replays them at its start. With the default of 100,000, the counters' checkpoints take about 3 GB. |
| `--backend-batch-limit=500` | etcd 3.4 copies its write buffer for every request, and the buffer never shrinks. |
| `--experimental-peer-skip-client-san-verification` | A member may connect from another address than the one in its certificate. The certificate itself is still verified. From etcd 3.6 on, omit `experimental-`. |
