# Review of changes that loosened a test

A fault test may be changed after a failure only if the test was wrong. This is a model-labelled review of that rule, by a
model that wrote none of the changes. It covers the history up to `b7a55f1` of `lab/checker`, `lab/simulator`,
`lab/scenarios`, and the end-to-end, deployment, simulator and multilink tests. It comes from reading the diffs and the
code; nothing was built or run. No change weakens the checks of one owner, epoch order, sequence order, duplicates,
acknowledgements or addresses.

## Changes that hide a product limit

These do not satisfy the rule: the test was right, or its replacement is less strict. The last section says what became of
them.

| Commit | Change | Promise weakened | Verdict |
|---|---|---|---|
| `3db8c09` | With a satellite-only site and several faults, the resume time counts from the end of the last fault. | An orphan resumes within 3 s. | The product missed the limit in about 1 of 6,000 seeds, and the known fix, probing from several ports at once, was not built. The excuse is also too wide: it is a `ServiceOutage` from time 0 for every site of the plan, DSL sites included, and it also excuses accepted sessions that deliver nothing. It should apply per site. |
| `118b414` | That excuse also applies if channel faults could leave a site only satellites. | The same | The same limit. The condition ignores when the channel faults occur, in which direction, and which sites they select. |
| `a43758b` | That excuse also applies to one fault of two servers. | The same | The same limit. The commit message does not mention this change. |
| `a43758b` | The simulated gateway's queue from the core has no limit. | Only packets at a crashed server are lost, and they are counted. | The test was right, and the model is now less realistic. A paused gateway loses downstream packets that no bundle's counter includes. The subject says that the promise does not apply, but the documents promised a count of every lost packet. A finite queue, with an excuse for exactly the packets that it drops, would be as strict. |
| `118b414` | A slowdown leaves at least 100 kbit/s. | A join takes under 1 s. | A product limit: requests repeat every 50 ms, about 28 kbit/s, and fill a slower channel's queue. It is far below the 25 Mbit/s of a typical channel. Only the 0.25 Mbit/s profile is affected, but the safety checks lose those plans too. |
| `8199332` | Each fault of an owner has its own 3 s. | An orphan resumes within 3 s. | Right for a fault of the next owner, which orphans the bundle again. It does make the limit one per failure, so a site can be without service for longer. It is too wide for the same owner: any later fault, even a pause of 2 ms, restarts the limit without evidence that service had resumed. |
| `2b96ee7` | The resume time restarts after any time in which no server is in rotation. | The same | Mostly a wrong test: no datagram can reach the group. It adds an assumption about the router. The interval also ends only when a server reports that it is ready, so a slow start is bounded by the 5 s liveness check alone. It applies under DNS publication too, where the rotation has no effect. |
| `79dd68d` | `AFastAndASlowLineAddUp` measures after 15 s instead of 5 s. | None; throughput | Loosened in the commit that changed the product, with no reason given. It may hide a slower start on unequal lines. The 5 s are restored, with the fix in [slow_start.md](slow_start.md). |

The unlimited core queue has since been undone ([counters_across_gateway_loss.md](counters_across_gateway_loss.md)).

## Changes that are right

| Commit | Change | Verdict |
|---|---|---|
| `8199332` | A join request is judged by its server's state on arrival. | The test was wrong by the channel's delay. The 250 ms and 1 s limits are unchanged. |
| `12b7e6c` | An orphan's wait ends when its paused owner continues. | The test was wrong. With a quorum, a pause of over 3 s without a new term still fails, and the stall of the flow is still judged. |
| `670e300` | The fabric test waits 20 ms after a rotation change. | The test was wrong. It tests the lab's router and no product code, and its assertions are unchanged. |
| `7215514` | `full_group` has 1,100 sites and 180 slots per server, instead of 1,200 and 200. | The expectation was wrong: 5/6 of 200 rounds down, so the group admitted 996 and not 1,000. There are still 200 refusals, and the orphans now fill the five survivors exactly, which is stricter. |
| `2b96ee7` | The tight `max_bundles` of random plans is the site count plus 1. | The test was wrong. Two servers with an odd limit admit one site too few, by the same rounding, and the liveness check needs every site. |
| `a43758b` | A 3 s idle timeout is not combined with a tight `max_bundles`. | The liveness check was wrong to demand service: an explicit refusal is allowed. The replacement is less strict, because the safety checks lose this combination too. It also showed an undocumented limit: a released bundle has no reserved slot. |
| `870e531` | `overload` offers 1.6 Gbit/s instead of 6.5. | Accepted as calibration: the first figure preceded any measurement, and the file left the excess to `--traffic-scale`. No result at the old load, about 590% of capacity, is recorded, so the review cannot exclude that it failed. "No eviction" is supported only up to 150%. |
| `42e0901` | The liveness gap is the flow's interval plus 1.4 s, instead of 1.5 s. | The same limit for the existing 100 ms flows. The rest of the commit widens the plans. |
| `32c45b3` | The determinism test ignores the exit status. | It compares two outputs, and a crash still fails it. Seeds 101 to 106 no longer have to pass; seeds 1 to 40 do. |
| `fe07915` | `JoinAnswerArrivesOnARetiredPort` has an outage of 400 ms instead of 700. | Stricter. With the port change at 0.9 s, a lost answer gives a join of about 1.1 s after a 400 ms outage, and of 0.8 s after a 700 ms one, which would pass. |
| `79dd68d` | `LossIsMeasuredPerChannel` ignores the first 2 s. | As strict: it then allows no loss at all, instead of 0.1%. |
| `a5ca60a` | The batching test sends more packets first. | It follows an intended change of behaviour, and is no fault test. |
| `4ea554f` | The `early_skip` limit is the product's `repair_deadline`, instead of a literal 800 ms. | The same value. Lowering the product's constant would now loosen the checker as well. |

## An excuse that was too wide from the start

`is_service_possible` in `lab/checker/observations.cpp` treats the crash of any one gateway as an outage for every site,
including those of the other gateways. The documented assumption names only the bundle's own gateway.

## Follow-up

This part is model-labelled too. Its author wrote the fixes, but not the changes that were rejected.

| Rejected change | Now |
|---|---|
| The satellite excuse | Removed. The agent searches from several ports ([port_search.md](port_search.md)). |
| The slowdown floor | Removed. Requests and probes back off. |
| A later fault of the same owner | No longer restarts the limit. |
| The empty rotation | Not under DNS publication, and a start that takes over 1.5 s is not excused. |
| The idle timeout with a tight `max_bundles` | Combined again, with the liveness check. `server_full` has a shorter retry delay. |
| `early_skip` | A literal 800 ms. |
| One gateway excusing all sites | Only that gateway's sites. |

Five excuses are new, each for an interval in which no path exists: no server that reaches both the sites and its peers, a rotation
of isolated servers only, a drain of every candidate, a site without a channel that works in both directions, and a slowed
channel's backlog from before a site started. The [second review](#second-review) checks them.

`tests/end_to_end/failover_test.cpp` was changed after it failed and before its first commit: an iperf3 load was added, and the
channels went from 10 to 5 Mbit/s. **The test was right, and the load hid a product limit.** An idle channel whose ingress server
had died was reported as up for 25 s, and was no spare in that time. The owner now asks for a probe of each channel whose
ingress was evicted. The test runs at 10 Mbit/s, idle and loaded, with its 15 s limits. A blackhole on an idle channel is still
noticed only after up to 25 s; [bonding.md](../docs/bonding.md) says so.

## Second review

This model-labelled review covers `lab/checker`, `lab/simulator`, `lab/scenarios` and `tests` from the tag `baseline` to `66831f0`.
Its author wrote none of the changes, read the diffs and the code, and ran nothing. No change weakens the checks of one owner,
epoch order, sequence order, duplicates, acknowledgements or addresses. The random plans only gain faults and lose exclusions.

### Changes that hide a product limit

[guarantees.md](../docs/guarantees.md) now states each of these limits. The excuses are unchanged.

| Commit | Change | Verdict |
|---|---|---|
| `06a8baf` | After seed 6002040, a replica counts as old as a fault of the standby. | **The test was right.** A standby that had been cut off for 1.4 s took over, and the counts of that time were lost, where the checker allowed 0.6 s. The bundle declares a failover, but the interval has no bound. It was wrong to call this a correction of the checker. |
| `f276d21`, `ad138f6`, `69357c7` | After seeds 7202455 and 7301134, the uncounted interval of a holder that fails in a handover starts at its fault, and not 0.6 s before the successor's commit. | The start was wrong: nobody can count what the core sends to a dead gateway. But the promise said 0.6 s, and the interval lasts as long as the ledger's outage. The rule was widened three times in three minutes, and has no directed test. It is too wide in two ways: it follows any `ServiceOutage`, which includes every disturbance but a replay, and it ends 3 s after the route change instead of 50 ms. |
| `399b4fb` | The resume time restarts after a drain of every candidate. | A path exists, and a running server has slots. That a drained server takes no orphan is a policy, and the assumption named only a free slot. The excuse fits that policy, and its end is bounded. |
| `cd1e2da` | The same while no channel of a site works in both directions. | A path exists if one channel works upstream and another downstream. A new owner cannot use it, because it learns a channel's address only from that channel. The excuse is per site and covers exactly that interval. |

### Changes that are right

| Commit | Change | Verdict |
|---|---|---|
| `cd1e2da` | An outage while no server reaches both the sites and its peers | The test was wrong: no datagram can reach a possible owner. Slightly wide under DNS, where a drained server still forwards but counts as no ingress. |
| `79d003a` | An outage while the rotation has only isolated servers | The test was wrong, for the same reason. Slightly wide in a group of two, where one partition isolates both servers and excuses every site. |
| `739cbf1` | A first join counts from the end of a slowed channel's older backlog. | The test was wrong: the request waits in the emulated queue. It applies once, only under a slowdown, and has a directed test. |
| `f276d21` | A gateway's fault is not blamed for the stall of a site that first joined after it. | The test was wrong, and the join limit still applies. This is presumably the change for seed 7200218, which no commit names. |
| `7d04f0b` | `DrainingServerThatReachesOnlyDrainedOnesResigns` got a recovery deadline of 5 s instead of 4 s, before its first commit. | Accepted. The modelled router moves the channels at 2 s, so 4 s demanded a stall of 2 s, which nothing promises. The checker still limits the stall to 3 s. The failure at 4 s shows little margin, and a real router follows in 0.1 s, which no test combines with this fault. The promise of a lossless stop lacked the assumption that the server reaches the others, and now has it. |
| `f582610` | The owner check ignores another bundle's datagrams. | The test was wrong: a reused source port receives them. |
| `87516e1` | The multi-host test expects downstream loss of any reason, not `owner_failure`. | The test was wrong: the reason depends on when the trunk resets. The checker still requires the exact total. |
| `e44af65` | The alert test waits for three active bundles. | The test was wrong: the alert fires at the first move. It now allows 15 s, and other tests cover the 3 s. |
| `d78f546` | A join under a flood gets 200 ms instead of 100 ms. | It follows an intended and documented repeat before each cookie. |
| `e3c5b3a`, `3a104bb`, `d78f546` | Tests that count ledger writes leave out the gateway's checkpoints. | The test was wrong once checkpoints followed a timer. |
| `1d8c742` | The test of key changes runs for 14 s. | It follows a product fix, and gains an upper bound. |
| `1374ceb` | `rolling_restart` runs for 160 s instead of 130 s. | It follows the lower rate of moves. Its expectations are unchanged. |
| `7ff940e` | Two admission tests ask for one gateway. | They keep their meaning now that the default is two. |
| `8c05aa8`, `5fefd34`, `bc590ed`, `1b02d52` | The geostationary start, the restore, an unknown version, and the fuzz harness | As strict or stricter. |

`f582610` also cuts the traffic of `many_hosts_faults` and `many_hosts_storm` from 1,200 to 120 Mbit/s, and their interactive sites
from 10 to 2%, citing the capacity of the hosts' network. The commit records no result at the old load, so the review cannot tell
whether a run failed. These scenarios say nothing about faults under load.

### Gaps in the new gateway checks

`7ff940e` is much stricter than the baseline, which skipped every counter after a gateway crash. These gaps remain, and
the checker's page listed them.

- `judge_gateway_fault` leaves a stall that overlaps any server's fault to that fault, and `judge_fault` judges only faults of the
  owner. A stall beside a fault of another server is thus judged by neither.
- The checker applies 3 s to a gateway fault. Only directed tests check the promised 1.5 s.
- A fault of any gateway allows `unconfirmed` packets for every shard.
- A fault of any server or site, however unrelated, counts as the loss of the owner's copy.
- After a gateway fault, a bundle for which no gateway answers is `unchecked`, and the run passes.

## Follow-up to the second review

This part is model-labelled. Its author wrote the changes that it lists, and nobody else has reviewed them.

| Excuse or gap | Now |
|---|---|
| A drain of every candidate | Removed: a drained server takes such orphans. It remains for servers that are stopping. |
| No channel that works in both directions | Unchanged. A new owner would have to send to an address that only the agent claims. |
| The age of a replica, and a holder that fails in a handover | Unchanged |
| A gateway's stall beside another server's fault | Judged by 3 s |
| 3 s for a gateway's fault alone | 1.5 s, also for a one-way partition |
| A bundle for which no gateway answers | A violation, unless its holder's fault or an outage lasts to the end |
| `unconfirmed` packets of every shard, and the owner's copy after unrelated faults | Unchanged |

The new gateway rule was corrected twice after seeds failed it. It no longer judges a server's fault that follows the site's
recovery, or applies 1.5 s to a stall seconds after the takeover (20010677, 20026765). It counts from when the gateways reach a
ledger member (21001726). The old rule judged none of these by less than 3 s, and the first and the last not at all.

The modelled TCP now stops at its retransmission timeout, after seed 21067251 failed. Real TCP does so (RFC 5681, the loss window).

## Third review

This model-labelled review covers the changes to existing tests, the checker and the simulator from `94da327` to `e6aa1cf`, and
the limit of `tests/audit`. Its author wrote none of them, and ran the earlier form of each weakened check. No scenario file or
random plan changed. No change weakens the checks of one owner, order, duplicates, acknowledgements or addresses.

### Weaker

| Commit | Change | Verdict |
|---|---|---|
| `ca6f850` | After seed 9103, the audit's random cases allow uncounted downstream packets for the whole duration of their gateway faults. | **The test was right about the promise as then written,** and the promise was narrowed: nothing counts while no gateway serves a shard. The allowance was too wide, since it included a fault with a healthy standby and ledger. It now needs earlier faults of both gateways or of three etcd members. 12 random cases on real processes (seed 9110, load 0.5) pass. Two of them fail the first limit, with 3.2 and 3.4 s of uncounted packets, so it cannot be restored. |
| `c27ae97` | After seeds 20010677 and 20026765, a stall is not judged if the site had recovered and a server's fault accompanies it. | Too wide: a fault that had ended up to 3 s earlier excused a stall of any length, which the rule at `94da327` limited to 3 s. **Restored,** with a directed test: the fault must overlap the stall. |
| `31dd910` | A scripted test of the agent replaces the simulated `AnswerToAReplacedPendingSessionEndsTheJoinOfASlowChannel`. | It lost the owner's crash and the checker, with no reason given. The product passes it. **Restored.** |
| `26e45f2`, `01ccb33` | At full size, `LeoReconfigurationsLoseNothing` allows 9 port changes instead of none, and measures goodput for 60 s instead of 540 s. | **It hides a product limit:** a working LEO channel with 1% loss changes its port 1 to 4 times in 10 minutes. No packet is lost. The reduced size is as strict as before. Not restored. |
| `26e45f2` | A collapsed channel must leave the state `up` at some time in 5 s, instead of being out of it at 5 s. | Weaker. The first form fails in 1 of 288 rounds at full size, where a channel of 10 kbit/s is reported as up. The check of the recovered rate is unchanged. Not restored. |
| `d4bfb33` | BBR needs 95% of the best channel alone, instead of 80% of the ceiling. | Weaker, by 1.3 to 1.6 Mbit/s: the bond may be slower than one channel. One direction reaches 86% of the ceiling and the other 76%, so the first form fails. It is no fault test. Not restored. |
| `cb86609` | The unit tests of the delay floor follow its new design. The floor returns within 12 s at a third of the rate, instead of 10 s at half. | Weaker in that one case, and no fault test. |

### As strict or stricter

| Commit | Change | Verdict |
|---|---|---|
| `ffbc1e5`, `632505f`, `41d3eae`, `3d79f92` | 1.5 s for a gateway's fault, required counters, and no excuse for drained servers | Stricter |
| `f1e7222` | A gateway's stall counts from when the gateways reach a ledger member. | The test was wrong: no takeover can commit earlier. The rule at `94da327` did not judge these stalls. |
| `8bb1745` | The modelled TCP sends no new data after its retransmission timeout. | The model was wrong, and the change has a directed test. |
| `a39e141` | `JoinAnswerArrivesOnARetiredPort` has only satellite channels. | Stricter: no fast channel can complete the join. |
| `f61ef43`, `26e45f2`, `01ccb33` | The other field reports | The same limits at the reduced size. `LossIsMeasuredPerChannel` gains a channel. The first full-size `recovery_deadline` preceded the fault. |
| `80d91eb` | 20 replayed joins cost 2 commits instead of 20. | Stricter |

The remaining changes rename, share helpers, or add cases.

## Fourth review

This model-labelled review covers the tests, the checker, the planted defects, the Spin models and the CI steps from `91e54e1`
(0.2.0) to `a93b50c`. It is by a model that wrote none of the code. It comes from reading the diffs; nothing was built, and only 34
listed seeds were run, with the programs of 0.2.0 and of about `74b4de8`. `.ci/run` and the steps of `make test` are unchanged.

### Weaker, without a reason that holds

| Commit | Change | What was lost | State |
|---|---|---|---|
| `9660094`, `74b4de8` | `Simulator.PassesRandomSeeds` succeeds with 318 listed failures, beside 167 seeds that must pass. | Seeds 11 and 16 had to pass. The checker still reports each violation, but CI accepts any number of the listed kinds. `74b4de8` moved seeds 423, 3017 and 9009704 to the failures, and one table's cause is not traced. | Open. `a93b50c` keeps the safety violations off the list. |
| `9660094` | The list may name `uncounted_loss`, and not only missed time limits. | **A regression.** Of its 29 seeds, 28 failed in this review. 0.2.0 passes all 29, and 17 of the 28 have the same printed plan there. | Open. `a93b50c` documents it. |
| `d4db857` | `check_takeover` subtracts the packets that expired in a loop between the routers, and no longer waits for every standby. | The subtraction has no bound. Nothing checks that the failed gateway has lost all of its shards. The four tests are new since 0.2.0. | Open |
| `e3880da` | `EpochReaderTest` is deleted. | Its barrier moved to `NoticeReader` and has no directed test. It keeps a new holder from serving before it knows every epoch. | Open |
| `e3880da` | `CountsWhatTheKernelDropsAtAPausedGatewayThatForwards` no longer expects `gateway_failovers` to be 0. | The proof that the shard moves by a handover. The test gains a comparison with the missing packets. | Open |
| `b6ed1b3` | The checker's 1.5 s for a gateway's fault alone applies only with `stall_limit_ms`. | The promise stands, and random plans no longer check it. `GatewayFaultTest`, `OneWayPartitionTest`, `ShardSpreadTest`, `slow_takeover` and `gateway_faults.toml` do. | Open |
| `f42e7cd` | `alerts_test.yml` feeds problem series, and `group_health_test.cpp` has the conditions. | Only the case of a server that is not ready, which has no successor. The other conditions moved. | Open |
| `e695686`, `2a557df` | `test_lost_core_links` and `test_stopped_bird` are new, and in no list of CTest. | They never run, which `no_skipped_test.sh` cannot see. | Fixed by `d4db857` |

### Justified by a changed requirement

| Commit | Change | Reason, and the equivalent coverage |
|---|---|---|
| `b6ed1b3` | The stall and join tests of `ServiceCheck` and `SiteRecorderTest`, and `JoinDatagramIsJudgedWhenItReachesTheServer` | One rule replaces the rules per fault. `StallCheck` has a successor for each stall case. Joins lose the excuses of a failed server, a backlog and the warm-up. An outage of the channel now counts at any length, instead of from 250 ms. |
| `b6ed1b3` | `RepeatedRequestsDoNotFillASlowChannel` no longer counts requests. | The event is gone. `RepeatsItsRequestsNoFasterThanASlowChannelCarriesThem` has the same limit of 18. |
| `7a83b6e` | `OwnerCutOffFromTheGatewayIsReplaced` counts `stall_moves`. | Moves replace resignations. The same three bundles move without an eviction or upstream loss. |
| `7a83b6e` | `DrainingServerThatReachesOnlyDrainedOnes...` expects some moves instead of 6 resignations. | Only stalled bundles move. Every site keeps the recovery deadline, and the stall limit falls from 3 s to 2 s. |
| `7a83b6e` | `slow_failure_detection` also delays stall reports, `server_local_addresses` counts sessions, and `delay_trunk` lasts 1.2 s instead of 1 s. | A stall report would mask the first defect, and the partition must outlast the move. Each plan must still pass without its defect and fail with it. `87e6abb` moves `delivered_counted_as_lost` likewise. |
| `adb8cea` | Three handover tests stop the ledger at 2.2 s instead of 2.3 s. | The commit changes when a holder yields, and the stop must precede that. It does not mention the tests. `DelayedHandoverTest` still asserts the handover. |
| `e3880da` | Kernel drops are expected in each bundle's counters, not in `shard_unattributed_packets`. | The port now attributes them. The totals are the same. |
| `e3880da` | `GatewayWithoutADeadlineFilterIsNotReplaced` and the test of `ShardAnnouncer` are deleted. | Such a gateway no longer starts. `ShardRoleTest.HolderAndStandbyAnnounce*` and `GatewayTrafficTest` cover the routes. |
| `e3880da` | A simulated group may take 15 s to start instead of 10 s. | It now waits for the placement of the shards. No promise concerns this time. |
| `f6d0f40` | The tests of the deadline filter, the Geneve port and the TUN port are deleted. | `tests/core_port` has a successor for each, and none can skip itself. |
| `7a9e424`, `ee04967` | A trunk gets heartbeats before the ledger is read, a failed write splits a confirmation, and a congested trunk has a window. | No claim is served earlier, and the congestion test now accounts for every packet. |
| `19c5b65` | An isolated server's route is `backup` instead of withdrawn. | Intended. A stalled worker still withdraws it. |
| `69ddf63` | The diagnosis has no `channel_slow`. | It blamed a healthy satellite. `channel_degraded` has a unit test and an end-to-end test. |
| `31a9198` | The end-to-end test shortens the rules' `[1m]` to `[3s]`. | It concerns only new rules, which `alerts_test.yml` evaluates unchanged. |
| `13e770a` | Two new tests of the rate controller send more lossy receipts. | A policer now takes four lossy intervals. A further test shows that three set no limit. |
| `e0e9044` | The workload tests count datagrams per channel instead of source ports. | A join now uses several ports. Three new tests bound their number and rate. |

### Stricter

| Commit | Change |
|---|---|
| `ef1a830`, `a021652` | The BBR, collapse and low-orbit checks, which the third review found weaker, are back in their first form. The split of the link in `e51819b` changes no expectation. |
| `6464f13`, `e3880da` | The ownership model allows an award at any time, and the lease model gains handovers and a removable mechanism. Both allow more executions under the same assertions. |
| `8ca3f71` | A ledger member no longer votes on the word of a bare majority. |
| `8d0832b`, `a5790ba` | A missing file or privilege fails a test, and the disabled reassignment test runs. |
| `5b1d858` | The audit's limit for overlapping faults is 3 s between excuses, instead of 10 s. |

The remaining changes rename, follow a message or an interface, or add cases. No new test is without an assertion.

### New exceptions in the checker

The stall and join excuses follow the closed list. These go beyond it or interpret it. None weakens a check of a fault that
`91e54e1` could apply, except that a run at a small `fabric_mtu` now uses plain IP.

- A link with 10% loss counts as failed, so that much loss on the whole fabric excuses every stall (`b6ed1b3`).
- Downstream packets need no count while their holder has no core link or no route (`19c5b65`), and for 200 ms after the shard has
  moved (`9660094`, whose message does not mention it). Unlike the exception for a failed holder, this one does not require that the
  counters declare anything. It also covers packets that the core already sends to the standby. The 200 ms have no directed test.
- With plain IP the core sees no epoch, so upstream `epoch_order` is `null` (`76b9db7`). Order and duplicates are still judged.
- The audit allows 1.1 s of uncounted packets for a dead core link, without a declared failover or outage (`e0abcb1`).
- The audit excused a ledger outage even after a site had its new owner (`5b1d858`). `d7dd581` corrects that.

## Fifth review

Model-reviewed, by a model that wrote none of the changes. It covers `fc3ddee`, and every removed or rewritten line of `tests/`,
`lab/checker`, `lab/scenarios` and `lab/simulator/random_plan.cpp` from `5467e84` to `c1c5718`. The last two are unchanged. The stall and join
rules have no new excuse.

### Weaker

| Commit | Change | What was lost | State |
|---|---|---|---|
| `377bbb6` | `LeoReconfigurationsLoseNothing` ends each burst of losses after 100 ms. | **The workload was changed to pass.** The previous form fails upstream at that commit: a working channel changes its port once. No packet is lost. | Restored by `3ba14f1`, and it passes. The product's new rule covers only a lossy channel's first port. |
| Several | `failed_seeds.toml` | See [below](#listed-seeds). | Open |
| `793f86c` | `RecreatedInterfaceRejoinsWithoutLeaks` allows two more descriptors, for a TCP attempt and a ping. | A leak of one or two in all rounds together. A leak per round still fails. | Accepted |
| `3f61eef` | Downstream packets to any crashed gateway, or without a route, needed no count. | That the product declares the interval | Restored by `61a7a1a`, which requires a listed outage. Only an interruption below 50 ms needs none. |

### Listed seeds

| | `5467e84` | `c1c5718` |
|---|---|---|
| Must pass | 167 | 421 |
| Known failures | 318 | 150 |

No seed was deleted. 230 moved from the failures to the passing ones, 59 failures and 27 passing seeds are new, and **3 moved
from passing to the failures**: 6298, 6745 and 15007958. The last one misses only the restored limit of 1.5 s. Counted per commit
there were 28 such moves, 15 of them in `77fe1fb`. Most of those seeds had only just begun to pass, so a seed that starts to pass
often shows other random draws and no fix. Three failures are listed with a further kind of violation (5230, 80001593,
80002928), and three newly with `recovers_late` (4444, 80001971, 80007681). One seed may have `uncounted_loss` (27102471), instead of 29.

### Justified by a changed mechanism

| Commit | Change | Reason, and the equivalent coverage |
|---|---|---|
| `377bbb6` | `DelayFloorTest`, five cases of `SchedulerTest`, the batch delay in `FlowQueueTest`, and 35 instead of 70 receipts in `ALossThatEndsAtTheDeliveredRateKeepsThatLimit` | They describe rules that were replaced, and each new rule has a case. The policer test gains a second phase of 140. No goodput or delay limit of a link test changed. |
| `377bbb6` | `FindingTheRateOfGeostationaryLinksLosesNothing` measures both channels in one interval. | The previous form passes too. |
| `094840d` | Terms end 4 s after the lease, instead of within 2 s. | A pause of all servers now ends the lease. The test bounds the time from both sides, and the quarantine is 150 s. |
| `61a7a1a` | `DatesADelayedHandoverFromTheFirstOfAdjacentOutages` is deleted, and a new gateway gets 600 ms instead of 100 ms to start. | The excuse that it tested is gone. A new group waits 500 ms for its gateways. |
| `3f61eef` | A standby's drops are expected as queue drops, not as `unconfirmed` losses. | The same five packets are now exact. |
| `e8b7abe` | An accepted award is not followed by its request. | The award carries it. A new case covers a later request. |
| `c545660` | A site host's record may grow by 30 bytes per lost packet. | It lets the merge check the counters after a gateway fault, which it had skipped. |
| `5087c10` | `WITHOUT_PROPOSED_STANDBY` leaves the lease model. | Three removable mechanisms replace it. The model has one successor, so it does not cover a chain of earlier leases. |
| `e5b27a9` | `ServersStayReadyWhileAShardIsUnserved` also cuts the third gateway from the ledger. | It would now serve the shard. The assertions are unchanged. |
| `53eea8d` | The tests' etcd has a heartbeat of 40 ms instead of 25 ms. | It now has the product's flags. |

The other changes follow an interface, move a file or add cases.

### Stricter

- `fc3ddee` does what it says. Both barrier tests assert a negative before the positive, the routers' loop is bounded by 0.3 s,
  and the failed gateway must hold no shard.
- `61a7a1a` restores the 1.5 s for a lone gateway fault, and removes the excuse for a failure within a handover. The time now
  counts from the fault, if the stall began earlier.
- `9fe096f` excuses no loss of a site whose shard is unknown.
- `5cf3c0f` requires listed outages after a router's failure too.

`CountsWhatTheKernelDropsAtAPausedGatewayThatForwards`, which the fourth review found weaker, is unchanged.

### The rewritten packet checks

The 15 planted defects of `tests/planted_defects` are still detected. They run in the simulator, and cause many violations each.
To cover the rewritten receive path of `run` as well, a temporary patch made each server or gateway mishandle **one** packet in a run
of 50 sites on real processes, with both core ports. The control had no violation.

| Defect | Reported, per planted packet |
|---|---|
| Down: dropped without a count | `uncounted_loss` |
| Down: sent twice, at once or 1 s later; up: written twice | `duplicate` |
| Down: sent 1 s late | `sequence_order` |
| Both: the last bit inverted | `corrupt_payload`, and the kinds of a missing packet |
| Up: confirmed and not written | `acknowledged_lost`, `early_skip`, `uncounted_loss` |
| Up: written 500 batches late | `sequence_order` (twice), `early_skip` |
| Up: written and counted as lost | `overcounted_loss` |
