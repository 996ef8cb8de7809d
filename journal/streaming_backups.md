# Backups and restores stream and resume

## Problem

At eae0d1e a backup of 400,000 subscribers took 1,835 MiB, and one of 1,000,000 never ended: its first page spanned the whole
ledger, etcd walks every key of a range, and the client left a member after 140 ms of silence. A restore of 400,000 gave etcd 10 s
to open its database, failed, and could not be repeated, because the ledger then had a quorum.

## Backup

`LedgerScanner` reads one key family at a time, and the subscribers by partition, with the command's timeout for each page. It
skips the indexes and the notices, which are four of a subscriber's seven keys and which a restore rebuilds. The file is a
chain of 1 MiB blocks with checksums.

All pages come from one revision. If etcd compacts it, the scan continues at the current one, where a restart might never end.
Stamps make that safe: each key is just a copy with its own age. Only a usage snapshot spans keys, so those are read first.

A member saves its keys for a restore in the same format, on another thread, and the command reads that file in parts. Before, the
command and the supervisor each read all subscribers in one message, and neither read the history.

## Restore

The history goes from the file to etcd without being kept. The subscribers' copies and the counters stay in memory, because the
indexes need all records.

| How a repeat continues | Verdict |
|---|---|
| Start a new cluster, as before | Correct, but a limit that is hit at the same point ends every attempt. |
| A cursor in the staged cluster | Not built. The survivors can differ between attempts, so earlier keys can be wrong. |
| Compare with the staged cluster by hashes, write the differences, delete the rest | Chosen. It takes about 40 bytes a key, and also handles another backup file. |

One key in the staged cluster names the command that may write, and finally holds its report. A second command takes that key over, so
the first cannot open a half-written cluster. A repeat that finds the ledger open prints the stored report once.

etcd reports no progress while it opens a database, so that step's timeout grows by a second for each 2 MiB.

## Measurements

`bench/ledger_backup.py` with 73 usage snapshots, real processes, disks in memory. It ran at idle priority on 32 vCPUs with a load
average of 50 to 80, so the times are only upper bounds. Each restored ledger had the same export and usage as before.

| Subscribers, members | Backup | Restore | At eae0d1e, without usage |
|---|---|---|---|
| 200,000, 3, one of them with its data | 14 s, 47 MiB | 87 s, 318 MiB | With usage: a backup of 3.0 GiB, and the restore fails |
| 400,000, 3 | 30 s, 78 MiB | 236 s, 597 MiB; 102 s and 577 MiB without a survey | 1,835 MiB, and the restore fails |
| 1,000,000, 1 | 153, 89 and 118 s, 148 MiB | 198 s and 1,249 MiB without a survey | The backup never ends |

The backup's memory is a few copies of one usage file. etcd's restored database had 376 MiB at 400,000 subscribers, as much as
without any usage. A survey of 1,000,000 was not run. At first each page of 250 identifiers walked all of a process's bundles, so its time was quadratic.
A page now looks its identifiers up, and walks the bundles only if it is empty, to find the end of that gap.
