# What a restore reads, refuses and withholds

Extends [restore_stamps.md](restore_stamps.md).

## Problem

Testers made a restore discard an intact disk, merge another ledger's backup, and lose history while it reported success. In each case it guessed a fact: that
a silent etcd has nothing, that every copy is of one ledger, and that the servers have everything.

## Reading a member without a quorum

| Option | Verdict |
|---|---|
| Refuse the restore | Not built. It loses nothing, but the operator has no way to use the disk. |
| Parse etcd's database file | Not built. It lacks the entries that are only in the log, and ties the supervisor to etcd's format. |
| `--force-new-cluster` in place | Not built. An interruption would leave a member that forms a quorum alone. |
| `--force-new-cluster` on a copy | Chosen. It needs the disk space. The copy listens for peers on an unused port, or it would tell another survivor that it has been removed. |

I expected etcd 3.4.23 to fail on a log that adds a learner. It does not, and a test has that case.

Each member saves its own keys before it replaces them, so a foreign backup that only a member contradicts is refused after the staging, and the next command finds the
saved keys. A phase in which all members save first would only have kept the old cluster's directory in place, which has no quorum.

## Entries above the commit index

`--force-new-cluster` drops them. We first took that for harmless, but the stored index lags behind the confirmations
([the bug](bugs/restore/restore_drops_last_log_entry.md)). One disk cannot show which of these entries a quorum had.

| Option | Verdict |
|---|---|
| Confirm a change only after a second write has stored the index | Not built. It doubles the time of every change, and a follower still has entries without their commit. |
| Warn if there are such entries | Not built. Nearly every log ends with one, so every restore would warn, and the change would still be lost. |
| Start an empty etcd under a lost member's identifier, for a quorum | Not built. It needs a forged data directory, and peer addresses that no real member can reach. |
| Append a commit index to the copy's log | Chosen. etcd itself applies the entries, and checks the record's checksum. |

A change whose command failed may so take effect, as after any election. **The limit:** a leader that was cut off has entries that the others have replaced. If its disk then
outlasts theirs, such an entry competes by stamp and revision with a change that they confirmed for the same key just after their election, and can win. Ranking all such
entries below the other copies would need the revision before them, which takes a second run of etcd. It would also lose the later of two confirmed changes of one key.
A running learner is still read as it is, because no confirmation waits for its log. No test has either case.

## The ledger's identifier

Existing ledgers get none. If the first backup or restore gave them one, the restore of an older backup without survivors would draw a second, and then refuse the right
backup. A missing identifier therefore is a value of its own, and two such ledgers are told apart only by their subscribers' names.

## Addresses after an incomplete restore

| Option | Verdict |
|---|---|
| Allocate nothing until the operator confirms | Not built. It is the only option with a proof. But any dead host makes a restore incomplete, and every addition by the API or a command would then fail, also in a nearly empty pool. Existing tests require such an addition to succeed. |
| Skip a margin, as for identifiers | A pool has no room for a fixed one, and the allocator returns to skipped addresses when it runs out. |
| Withhold all used addresses and half to three quarters of the others, and then refuse | Chosen. |

The fraction differs with each restore, because an earlier restore that no copy remembers has offered addresses too. **The limit:** a lost subscriber can still have an offered address if
it named that address, if the lost ones took over half of a block's unused addresses, if it was added after such an unknown restore, or if its pool was lost too and is added again.

## Tests

`RandomRestoreTest` now also sets the retention, confirms restores, and repeats each restore with a foreign backup and with a foreign member. 12,000 new seeds from 5000000 passed.
