# Recovering the ledger

## Problem

Ownership and addresses are safe only while etcd forgets nothing. Two events break that. A member that returns with an
empty or an old disk can vote for a leader that lacks a committed entry. A restore from a backup rolls everything back,
while servers, gateways and sites go on using later epochs and addresses.

## An old disk

A disk cannot show that it is an old copy. etcd notices only when the same leader sends it a commit index beyond its log,
and by then it may have voted.

| Option | Verdict |
|---|---|
| Document `member remove` and `member add --learner` | Not built. A rolled-back virtual machine boots and votes before an operator sees it. |
| Rejoin as a learner at every start | Not built. It drops a good copy at each restart, and after a power failure there is no quorum to rejoin. |
| A counter on the disk, copied into the ledger | Not built. etcd 3.4 serves no client before it has had a quorum, so the evidence is out of reach exactly when it matters. |
| A counter on the disk, copied by the peers' supervisors | Chosen. It costs one small `fsync` and one call to each peer every 200 ms. |

The case that matters is in `Installation.LedgerMemberTest`: two members store a subscriber, both stop, one of them is
rolled back, and it starts together with the third. They would form a majority without the subscriber. The rolled-back
member waits in `waiting_for_quorum` instead, until the member with the data returns.

### A dead witness

The first rule let a member vote after 3 s with a majority, on the guess that a rolled-back disk together with a dead
witness is two independent faults. It is not: one outage of a storage system causes both. With member 3 down, members 1
and 2 stored a subscriber; member 2 returned with an older disk together with member 3, and the address was bound twice.
From the two disks alone this cannot be told from a power failure after which member 1 stays down.

| Option | Verdict |
|---|---|
| Always wait for every peer | Not built. With one dead host, each restart of another member would need an operator. |
| Wait until the silent members and this one are no majority | Built. It needs no clock, and lets five members start with one dead. |
| Compare the highest revision that a server has seen | Not built. etcd shows no revision without a quorum, and one that the supervisor records lags behind the servers' after every crash under load. |
| The supervisor queries the servers | Not built. It has neither their addresses nor the group key. |
| Compare wall-clock times | Not built. A rolled-back virtual machine has a rolled-back clock. |
| The supervisors store the disk versions in the ledger, and every client reports them back while it has no quorum | Built. It costs five small commits per second, and needs no configuration. It also detects that all disks are old. |
| `ledger force-start` | Built, for a power failure of everything. |

### A failing etcd

Three quick exits of etcd counted as a damaged disk, so an unknown flag removed a healthy voter, and an upgrade of etcd
would have removed all of them in turn. etcd's exit status does not name the cause, and its messages change between
releases. The supervisor now runs a control experiment: the same command line on an empty directory, in a cluster of
two whose second member does not exist. A cluster of one would have answered clients with another cluster identifier,
which ends every server. One success is not enough, because a port can become free between the failure and the trial.

Members never form a cluster from empty disks. If they did, the loss of all disks would give running servers an empty
ledger, whose first new subscriber would get an address in use.

## A restore

`etcdctl snapshot restore` opens the old state to clients at once, and its revisions repeat those of the lost history. A
server's compare-and-swap on a cached revision could then apply by coincidence and write an old epoch.

| Option | Verdict |
|---|---|
| Raise the revision, so that processes can keep running | Not built. etcd 3.4.23 has no `--bump-revision`, and seeding its database file depends on internals. Every component would also have to handle records that go back in time. |
| A generation condition in every transaction | Not built. Every join would pay for an event that may never happen. |
| A process ends when the cluster identifier changes | Chosen. A restore becomes a restart of the group, which has to work anyway. The price is a stall of 1 to 3 s. |

The first plan was to reconcile with the gateways, which know each bundle's epoch and address but not its name or key.
The coordinators turned out to be the better source: two of them watch each whole record. With the servers up, a backup
that has one of 40,001 subscribers restores them all. Adding a fixed margin to each epoch is not enough when no process
answers, because a second restore of the same backup would repeat the first one's epochs. The clock supplies the floor.

## Measurements

Real processes in namespaces, with etcd's data on tmpfs, on a 32-core AMD EPYC virtual machine whose load average was 60 to
120. One site sends 200 packets a second upstream. No run had a duplicate or a reordered packet.

| Event, three members (`STACKBOND_VERBOSE=1 ctest -V -R Installation`) | Longest stall | Packets missing | Runs |
|---|---|---|---|
| Empty disk, old disk, removed member | 0.02 to 0.11 s | 0 | 4 or 5 |
| Restore | 1.0 to 1.3 s; 2.5 s in two of twelve streams | 14 to 26; 145 in those two | 6 |
| SIGKILL of every process, the agent included | 2.6 to 2.8 s | 2 to 23 | 5 |

The restore test kills one server beforehand. A site that it owned waits for the ledger, which probably explains the two
longer stalls.

| Event, five members and 40,001 subscribers; one run each | etcd 3.4.23 | etcd 3.4.16 |
|---|---|---|
| Backup, 7.9 MB | 1.1 s | 1.5 s |
| Two empty disks at once, until both vote | 2.3 s | 4.4 s |
| A damaged log while another member is down, until it votes | not valid, see below | 15.9 s |
| Restore of a full backup | 12.0 s, stall 1.6 s | 14.9 s, stall 1.6 s |
| Restore of a backup with one subscriber | 10.3 s, stall 1.5 s | 10.5 s, stall 1.7 s |

No etcd newer than 3.4.23 was available to test.

## What went wrong

- A restore kept the backup's counters although a gateway had later ones, so a bill could become negative. It now takes
  the highest copy of each account, and asks the gateways again just before the cluster opens. The first version still
  gave 0: the restored shard had the tenure 0, which a restarted standby took for that of its empty replica.
- `ledger restore` failed in one of about 60 test runs, when it began before the supervisors listened. gRPC retries a
  failed connection only while something polls, and calls on a failed channel end without polling. Such a channel is now
  replaced.
- The supervisor first called itself a voter when the cluster listed it as one. That is also true of a member whose etcd
  crashes on a damaged log. It now needs a linearizable read from its own etcd.
- The backup names the gateway that held each shard then. That one may be gone, or another may still serve the shard. The
  restore now takes the holders from the gateways.
- A restore gave each process 1 s to answer, and a gateway missed that on the loaded machine. It now waits 10 s.
