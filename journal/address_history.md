# Address history and large ledgers

## Problem

A removed subscriber's address went to the next signup within minutes and left no trace. With 400,000 subscribers, one
`subscriber add` took 6.6 s, because it read every binding.

All times below are from `bench/subscriber_import.py --members 1 --renumberings 3`, with real processes and etcd on tmpfs,
in one run on a 32-core machine that was compiling. They show proportions only.

## History

| Option | Verdict |
|---|---|
| etcd's own revisions | Not built. They are compacted after five minutes, and no backup has them. |
| A log file or another database | Not built. A change and its record would not be atomic. |
| A start time in the subscriber's record, and one key per finished binding | Not built. It halves the keys, but every server would hold the times, and the record would need a migration. |
| One key per start and per end, written in the change's transaction | Chosen. No write needs a read, and a binding from 0.2.0 is simply one without a start. |

A missing event is not guessed. Each start and end is a pair of bounds, which the neighbouring events narrow, and a lookup
says whether the time is certainly inside. A restore uses the same bounds for the changes that it finds in the servers.

With 400,000 subscribers and 1.2 million past bindings, a lookup took 0.06 s. The database had 1.6 GiB, a backup 796 MiB,
and writing it took 91 s. Pruning scans everything and took 48 s, so it runs once per day for all members together, and
not with every hourly backup as first written.

## Finding a free address

| Option | Verdict |
|---|---|
| Count keys per /24 in etcd | Not built. It is stateless, but etcd visits every key. |
| A bitmap or a list of freed addresses | Not built. Gateways free addresses, so they would have to maintain it, and a lost update leaks an address. |
| A cursor per block that only advances, and wraps when all are exhausted | Chosen: 0.11 s per addition. It is only a hint, and it reuses a freed address last, which also helps abuse reports. |

One addition per wrap reads all bindings, and so does each one while all pools are full.

## Paging

etcd counts all keys of a requested range whatever the limit, so pages that extend to the end of the prefix visit each of
1.2 million keys 60 times. Larger pages would have made responses of over 100 MB, which delay the probes on the same
connection. Each page now asks only for the subtree in which the previous one ended, which stays below 8 visits per key
(`PageRange.VisitsEachKeyOfALargeLedgerAFewTimes`). The 10 s timeout also applied to a whole read, and now applies to a page.
