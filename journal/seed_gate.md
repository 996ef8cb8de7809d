# A range of seeds and reduced plans instead of a list of failed seeds

Supersedes the seed list of [simulator.md](simulator.md) and [stall_rule.md](stall_rule.md).

**Problem.** `failed_seeds.toml` had 483 seeds that had to pass and about 130 known failures with bounds. A seed keeps its faults when the code
changes, but not its run: one more random draw changes every later loss and delay. So a listed seed seldom reached the code that it once failed in, and
most changes had to edit the list. A known failure that passed was an error too.

| Option | Result |
|---|---|
| Keep the list | Guards little, and cannot survive several changes at once. |
| A range in which every seed must pass | 13 of the seeds 1 to 3,000 failed at eae0d1e: 5 late, 8 with uncounted loss. Which ones are late changes with every commit. |
| A range with a limit on the share of late seeds (chosen) | Any other failure fails CI. With 0.5% late, the limit of 1% of 3,000 is almost four standard deviations away. |
| Reduced plans (chosen too) | A plan with two to four faults keeps its failure under most changes of the random draws. CI runs each with eight seeds. |

The 31 seeds whose faults had lost packets or given wrong counters stay as `Simulator.PassesRegressionSeeds`, where they may be late and nothing else.
No listed seed had broken ownership or order. The others guarded time limits, and each fix of those has a directed test.

**The reducer** removes one fault, site or option at a time, and tries each removal with four seeds. One seed would keep every fault that only
shifts the random draws. Seed 49 took 9 s of CPU time and kept three faults and two sites.

**No progress** is a limit of CPU time for each seed's process. A limit on the events would be deterministic, but misses a loop inside one event.

## New seeds

These are simulated runs of `--plans faults`, shortly after the counters, probes and handovers were replaced.

| Seeds | Late | Wrong counter | `early_skip` | Other |
|---|---|---|---|---|
| 8,000 from 731000001 (at eae0d1e, 38 of its first 19,900 had uncounted loss) | 48 | 1: 731000725, which is the boundary of a lost owner and a lost site | 2 | 0 |
| 6,000 from 830000001 | 27 | 2: 830000853 and 830001541, since fixed | 1 | 0 |

Two of the early skips have [one cause](term_starts.md), since fixed. In the third, 731007996, a stopping holder aborts its handover during a
ledger outage. That commit applies when the ledger returns, the holder exits before its successor has its positions, and the owner is evicted at that moment. Nine upstream packets are skipped
as `unconfirmed`. A stopping gateway should probably wait until its position report has arrived; that was not tried.

Of 4,000 `core` seeds from 840000001, 10 were late, one [reordered packets](bugs/shard_roles/replaced_holder_forwards_overtaken_packets.md), and six had uncounted loss, which is not fixed:

| Seeds | Faults that remain after the reduction |
|---|---|
| 840002220, 840002425, 840002486, 840003125 | A gateway restarts within 150 ms, and a late router still sends to it. Probably as in 752000146, whose new process does not know the subscriber's address yet. |
| 840000847, 840001683 | A dead hash bucket, and a crash or route loss of the same gateway under 0.4 s later. Not traced; the outage probably begins with the second fault. |

The checker is too strict in 761001570. Counts cannot tell packets apart, so after the loss of an owner's copy it should excuse as many packets as were offered in the last 600 ms, not only the missing ones.

## 50,000 new seeds at 7be2355f

`stackbond-lab simulate-random --seed 901000001 --count 50000` (simulated). No seed broke ownership, order or an acknowledgement, or had a wrong bill.
257 missed a time limit, by at most 6.6 s. The seven below are not traced yet, and `reduce-plan` is the next step for each.

| Kind | Seeds |
|---|---|
| `overcounted_loss` | 901001669 (17 packets), 901048184 (1) |
| `uncounted_loss` | 901002196 (2), 901006767 (11), 901015960 (10) |
| `early_skip`, upstream | 901031235 (1), 901045585 (8) |

All of these, and those of the tables above, were traced later: [term_starts.md](term_starts.md), [counts_across_restarts.md](counts_across_restarts.md), and in `bugs/counters/` the
late row, the stopping holder and the checker's excuses. 840000847 and 840001683 no longer failed at 9247cb1a, and two new seeds showed their kind.

## 36,500 new seeds after those fixes

Simulated, in batches on seven successive builds up to the new placement, because the machine was busy. They start at 1101000001, 1102000001, 1111000001 and so on.

| Plans | Seeds | Late | Counter | `early_skip` | `missing_profile` |
|---|---|---|---|---|---|
| `faults` | 17,500 | 74 | 0 | 1: 1131001088, since fixed | 11, since fixed |
| `core` | 19,000 | 35 | 2: the hidden dead bucket | 1: 1102003983, since fixed | 14, since fixed |

The last 9,500 had only late seeds. 1,000 `zones` seeds had 12 late ones and nothing else. All ran before the excuse for hidden packets was narrowed. 50,000 of each kind remain to be run.

## New seeds after the changes for zones

Simulated, on a busy machine. A profile of the simulator was flat: its largest function took 3% of the 0.4 s of CPU time per seed.

| Build | Plans | First seed | Seeds | Late | Other failures |
|---|---|---|---|---|---|
| f5f03d77, before the changes | `zones` | 2001000001 | 3,000 | 50 | `uncounted_loss` in 2001001185 and 2001002925, both fixed |
| | `faults` | 2002000001 | 5,000 | 25 | `missing_profile` in 2002004776, a profile's rollback after an outage of 62 s |
| | `drains` | 2003000001 | 3,000 | 0 | |
| Between that and 6ccea713 | `zones` | 2004000001 | 4,000 | 59 | |
| | `faults` | 2005000001 | 4,000 | 19 | `uncounted_loss` in 2005000454, fixed |
| About 6ccea713 | `core` | 2006000001 | 2,000 | 2 | `acknowledged_lost` in 2006000925, fixed; two of the table below |
| | `zones` | 2007000001 | 4,000 | 48 | |
| With the faster flow test | `core` | 2008000001 | 5,000 | 15 | Two of the table below |
| | `zones` | 2009000001 | 5,000 | 69 | |
| 117281e9 | `zones` | 2010100001, 2011100001 | 4,000 | 41 | `early_skip` in 2010100056, [fixed](bugs/shard_roles/second_takeover_loses_write_bound.md) |
| | `faults` | 2010200001 | 2,000 | 8 | One of the table below |
| | `core` | 2010300001 | 1,000 | 3 | |
| | `drains` | 2010400001 | 1,000 | 0 | |
| About ef8ee191 | `zones` | 2021000001 | 2,000 | 26 | |
| | `faults` | 2022000001 | 2,000 | 4 | One of the table below |

That is 47,000 seeds on six builds, and not the 50,000 clean ones on one that the release asks for.

In 2006000925 a restarted gateway got shards before its idle flow test had found a dead hash bucket. A path's first 100 flows are now tested at the highest rate, and
the reduced plan passes 16 of 16 seeds instead of 9.

These seeds have a few uncounted packets inside a documented limit. The checker reports them, and was not given a wider excuse.

| Seeds | Cause |
|---|---|
| `core` 2006001672, 2008001278 | A dead bucket ends 290 or 46 ms after its router returns, too soon for a detection. The checker counts that time from the bucket's failure. |
| `core` 2006001047, 2008001683 | A delayed router lacks the shard's route for 20 or 40 ms, long after the change that caused it. |
| `faults` 2010200183 | An owner crashes, its holder 5 ms later, and the site loses power 250 ms later. The checker needs the two crashes to overlap, and the owner was back after 3 ms. |
| `zones` 2004001275, on later builds | A standby drops packets, and its whole zone crashes within 160 ms, while the other zone is cut off. The listed outage covers them. |
| `faults` 2022000504 | Probably the same: a standby crashes 125 ms after the last such packet, and then every server. |

A model that wrote none of that code checked the seven against the boundaries. All are inside them, and the checker had stated four of them too narrowly. Each correction has a stored plan that fails without it.

| Seeds | Why no gateway can know | Correction |
|---|---|---|
| 2006001672, 2008001278 | A bucket that is dead behind a failed router gives the same input as one that fails as the router returns. | The detection time runs only while the path works. |
| 2006001047, 2008001683 | The router dropped the packets, between two probes. | A late router's lack of the packet's own prefix for under 50 ms counts like a link, if it already had the announcement. A review found the first version, for any prefix, too wide. |
| 2004001275, 2022000504 | The standby lost power together with the servers that had its counts. | The 600 ms of a holder apply to it, if most servers fail too. |
| 2010200183 | The owner's new process is empty, however soon it returns. | The holder's crash may follow the owner's by 600 ms. |

2008001683 also showed a weakness of the product. A held shard's own probes are 200 ms apart, so a gap of 40 ms was missed although the thread probed every 25 ms. A new holder now probes each of its
shards in every round for 3 s, when late routers still apply earlier changes. Doing so always would send eight times as many of those probes, so the guarantees state the 200 ms.
At eae0d1e a thread had one target for its probes, so another shard's missing route could go unnoticed for longer.

## New seeds shortly before the release

Simulated, `-O3`, in batches of 500 from 3100000001 (`faults`), 3200000001 (`drains`), 3300000001 (`zones`), 3400000001 (`core`) and 3500000001 (`stalls`). The machine gave them
about three CPUs, so **no family reached 50,000**. Each cell has the seeds, and the late ones in brackets.

| Build | `faults` | `drains` | `core` | `zones` | `stalls` |
|---|---|---|---|---|---|
| 82f11e3b, from 3001000001 | | | | 6,000 (73) | |
| d4ddf949 with 91213b01 and a rule that was then removed | 500 (1) | 500 (0) | | 500 (6) | 400 (2), from 3002000001 |
| d4ddf949 with 91213b01 | 5,500 (31) | 5,500 (0) | 1,500 (1) | 5,000 (51) | |
| 5496ccc6 | 3,500 (12) | 3,500 (0) | 500 (1) | 3,000 (29) | 1,000 (13) |

No seed broke ownership, order, an acknowledgement or a bill. Four on the last build failed otherwise, and three are known issues. The last is from an unfinished batch.

| Seed | Failure | Cause |
|---|---|---|
| `zones` 3300007459, 3300008313 | 24 and 4 uncounted packets, in a listed outage | A standby got packets for 1 to 3 s without a ledger, and lost power with every server that it reached. No copy can exist, and the guarantees say so. The checker allows a standby only 600 ms, and was not widened again. |
| `stalls` 3500000598 | One packet too many is `unconfirmed`. | The holder crashed 20 ms after a new owner's commit, and that owner 200 ms later. Not traced further. |
| `zones` 3300009579, also at 82f11e3b | `early_skip` | A stopping holder never handed over. With 29 ms between the zones, the test commit and the grant took over the 250 ms of `max_test_commit_age` in every repeat. Since fixed: that limit grows by six round trips. |

The restore's model passed 50,000 new cases [before](restore_stamps.md), and RADIUS's [52,000](radius_state_machine.md). Neither was repeated.
