# Usage snapshots are files on the members

## Problem

The default retention keeps about 75 snapshots, at 33 bytes a subscriber each: 2.5 GB for 1,000,000 subscribers, against 0.9 GB
for the rest of the ledger. etcd maps its whole database, hashes it hourly, copies it to each learner, and keeps the latest
10,000 commits in memory, which after a restore are these chunks.

| Option | Size in etcd (estimated) | Verdict |
|---|---|---|
| Columns of varints | 1.6 GB | Not built. The totals have about 17 bytes of entropy. |
| Differences to the previous day | 1.1 GB | Not built. Pruning and a restore's union of two histories would break the chains. |
| Fewer daily snapshots in a large group | Any | Not built. The manual promises 62 days. |
| A file on the host that runs the timer | None | Not built. Bills would depend on one disk. |
| An immutable file on every member, named in etcd by its checksum | 75 keys | Chosen. |

## Design

A snapshot is still written to etcd first, so taking one needs only a quorum. The hourly `history prune` stores it on a majority
of the members, commits the file's name, and deletes the chunks. Stored snapshots of earlier releases move in the same way. An
etcd without `stackbond-ledger` keeps them.

It is a second replicated store, but without updates or an order: the ledger says which files must exist, and the name says whether
a copy is right. Each member compares its directory with the ledger every minute, and verifies each file daily. A member with an
empty disk copies the files before it votes, or replacing all members in turn could lose them. A file that the ledger does not
name is deleted only when it is a week old.

A backup has the files, and a restore stores them at the members without passing them through etcd.
