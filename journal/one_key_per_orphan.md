# One key for each orphan

## Problem

Each commit wrote the bundle's record and a notice for its shard. At about 15,000 key writes a second, 20,000 orphans needed 2.7 s for that alone.
While they waited, timeouts of 50 ms, 400 ms and 1 s auctioned them again: a third of 24 servers cost 6,908 conflicting commits.

## The notice

A new holder must refuse every epoch that its predecessor may have fenced. The notice told it the later epoch.

| Option | Verdict |
|---|---|
| Keys with both the shard and the partition in their prefix | Changes the stored layout. |
| Write the notice later | A takeover in between admits the former owner. |
| Leave out every second notice, and refuse a notice's owner if it is evicted | A second failure of a zone needs both keys again. |
| The holder remembers evicted incarnations | A gateway that starts later never sees them, and a delayed claim can still arrive. |
| The claim names the revision of its owner's member record (chosen) | An orphan's commit is conditional on the former owner's eviction. A holder that has read the group's records up to its own commit therefore knows that eviction, and refuses the claim. |

Every other commit keeps its notice, and so does one that changes more than the owner.

## The timeouts

A winner answers awards and commits them in order. An auction now waits for as long as that winner completes earlier ones, and the second coordinator for as
long as the first places orphans. A later award that completes first shows a loss, and the timeout then applies as before.

## Results

The two changes were measured together. `bench/scale_runs zone_crash` on an idle machine with 32 CPUs, dilated 4 times, three alternating runs, in ms until an orphan's term:

| Commit | Median | p99 | Last |
|---|---|---|---|
| f5f03d77 | 926, 938, 909 | 1,483, 1,729, 1,466 | 1,676, 1,876, 1,662 |
| 02ea5b64 | 918, 823, 1,147 | 1,360, 1,253, 1,614 | 1,643, 1,435, 1,632 |

The gain is small there, because dilation makes etcd four times as fast. The simulator's ledger now has the real rate. [On separate hosts](zone_power_loss.md),
19,600 to 20,000 orphans took about 1.5 s of commits, which two keys each would not allow at that rate. That comparison was not run.
