# The placement of a shard's roles is a pure function

## Problem

`HolderRole` had 34 members, 20 of them times. Its rules for the standby were penalties, trials and comparisons, each with a timer, and a
review found that the random plans passed with four of them removed. So the plans came first: `--plans zones` has faults of zones and of
pairs of hosts, cuts with the ledger on both sides, and filters of the ledger's and a gateway's port.

## Options

| Option | Verdict |
|---|---|
| Each thread writes its health to the ledger, and a record that stops changing means unfit | Not built. That is a heartbeat with `fsync` for every thread, a failure would wait for a commit, and the ledger is busiest when a zone fails. |
| The witnesses pass each thread's health to all others | Not built. Each answer would grow with the number of threads. |
| A gateway rates itself, and the record has the standby's rating | Chosen. A gateway offers if its rating and rank beat the record's. Offers and grants carry `GatewayHealth`, and `decide_placement()` maps both ends' health and the record to the next record and a handover. |

Each duration now belongs to the gateway that it describes, and is a field of its health. The holder keeps three times, which are facts of the
protocol: its start, the standby's latest grant and its test commit. The lease has its own class. Overload is an input, and prevents every
planned move but a drain. `failed_standby_id` records why a standby left, which the holder used to remember for itself.

A gateway's reach of the servers is an input of `select_voters()`, and its zone one of `rank_gateways()`. Cells would change only those two
functions and the list of `WitnessLinks`: the rules for a lease hold for any list of witnesses.

## What the new plans found

- A gateway whose trunk port is filtered still reaches the witnesses, so it took shards over and then could not serve them. It now goes last.
- Such a holder gave up its shard only without a standby. If that had failed too, the holder could not remove it, and the shard stalled.

## Wrong guess

**"The standby's rank can be cached with the record."** An offer can arrive between a commit's result and the next poll. The holder then
compared it with the rank of a vacancy, and removed its standby every 210 ms.

## Results

Simulated, `simulate-random --plans zones --seed 1`:

| Version | Seeds | Late |
|---|---|---|
| Before the new lease | 1,000 | 55 |
| The new lease | 600 | 11 |
| And this placement, without the second finding | 600 | 6 |
| With it | 300 | 1 |

The last run also had other changes to the group. On that code, 13 of 3,000 seeds of `faults` were late (16 before the new lease), and 2 of 500 of
`core`. The goal of 1 in 1,000 is not met. New `zones` seeds from 310000001 were worse than the first: 27 of 1,500 were late, one had uncounted loss (310001323, not traced), and none broke ownership or order.
Of nine late ones that were read, most leave no side with over a third of the servers. They usually have two or three faults together. In seed 108 the larger side's only gateway has no
trunks: a side counts as having a gateway if one reaches its witnesses.
