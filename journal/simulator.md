# Deterministic simulation

## Problem

The promises must hold for any overlap of faults. A run of real processes tries one schedule in tens of seconds and cannot
repeat it. All figures here are simulated.

## Design

| Question | Choice | Alternative, and why not |
|---|---|---|
| What runs | The production agents, servers and gateways with real encryption, and the workload and checker of `run` | A null cipher would be faster, but a seed already takes 0.1 s, and replays are only meaningful with real keys. Not built. |
| Ledger | One key space, with rules for which member can serve | A Raft implementation would test itself and not the product. Not built. |
| Isolation | One process per seed | With threads, a failed assertion would end all seeds and not name its own. |
| Planted defects | Mutated copies, generated at build time | Switches in the sources would be reachable in release builds, or need a second build of everything. |
| Spin: stale awards | One flag per coordinator that any ledger write clears: 2.5 million states, 6 s | Copies of the record with revision numbers, in each coordinator and each server's mailbox: not finished after 60 s. |

Abseil's iteration order was expected to break reproducibility. It did not: wherever order matters, the cores iterate over
ordered containers or sort first. A test compares the logs and traffic digests of two processes.

## Defects found

The first generator gave every site a lossless DSL channel, and 72 of 5,000 seeds failed; all but 3 were the first two rows
below. Satellite-only sites, slow channels, overload, DNS and groups of two servers found the rest. No seed ever broke one
owner per epoch, order, uniqueness or an acknowledgement. Each test is in `tests/simulator/regression_test.cpp`.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Satellite joins took 1.25 s | The emulated site closed a source port at once, unlike the daemon, and lost the answer on its way there | Keep retired ports open | `JoinAnswerArrivesOnARetiredPort` |
| False `resume_time` | The checker waited for a new owner although the paused one continued | End the wait with the pause | `CheckerAcceptsAPausedOwnerThatContinuesWithoutQuorum` |
| False `join_time` | A request was judged by its server's state when it was sent, 312 ms before it arrived | Judge it on arrival | `JoinDatagramIsJudgedWhenItReachesTheServer` |
| Joins of 1.01 to 1.06 s | 250 ms until a refusal, a 640 ms round trip and a short outage | Refuse after 100 ms unless many joins wait | `SatelliteJoinIsRefusedInTimeAfterAShortOutage` |
| A join of 1.03 s | The same, at an ingress without a quorum | Refuse there after 25 ms | `IngressWithoutQuorumRefusesWithoutWaitingForTheGroup` |
| An accepted session idled for 2 s | Late refusals ended every channel's join, and only joined channels confirmed | Confirm on all channels then | `SessionIsConfirmedAlthoughEveryChannelWasRefused` |
| Three sessions in 6 s without traffic | A rejoin created a second pending session, which the first one's confirmation discarded after the agent had adopted it | A rejoin that names a pending session is a resumption | `RejoinDoesNotCompeteWithAnUnconfirmedSession` |
| Resumption 4.8 s after the quorum returned | The backoff of port changes had grown during the outage | At most 500 ms while no channel works | `SiteLeavesAnIsolatedIngressSoonAfterALongOutage` |
| A 2.7 s stall on satellites when direct return failed | The relay request waited for the port timeout | Request it after 250 ms of searching | `SatelliteSiteRequestsARelayBeforeItsPortTimeout` |
| A 3.1 s stall for a gateway outage of 1.6 s | TCP's retransmission backoff | Reconnect after 1.5 s of silence, not 3 s | `TrunkReconnectsSoonAfterASilentGatewayReturns` |
| A 2.7 s stall with three of four DNS addresses dead | Each new port drew a random address | Take them in turn | `ChannelsTryEachPublishedAddressInTurn` |
| A 3.9 s stall when a channel failed right after a stall | The probes that the stall had held left a delay estimate of seconds. The scheduler discounted it, the timeouts did not. A first guess, the port backoff, changed nothing. | Discount it in both | `EndedStallDoesNotLengthenTheNextTimeout` |
| Packets still queued 5 s after the traffic stopped | An unresponsive flow with pauses never counted as overloaded | Also judge it by its delay | `QueueOfAnUnresponsiveFlowWithPausesStaysBounded` |
| The same after an outage | Recovery allowed 8 s of queue | 3 s | `OverloadedQueueSettlesAfterAnOutage` |
| A 5 s stall after one owner crash | The new term resent the satellite's share on a 0.25 Mbit/s channel | The slow channel takes part in a long resend | `NewTermResendsOnADominantSatellite` |
| A site waited 4 s although a slot was free | A full server and one that had just rejoined gave `server_full`, with its 3 s retry delay | `server_full` only if every bidder is full | `GroupIsNotFullWhileAServerIsAboutToBid` |

One more seed showed a small flow starving for 3.7 s. The first guess, a collision in the flow hash, was wrong: preloaded
packets cost their flow no deficit even when they were unconfirmed and had to be sent again. The link's own tests led to the
same fix at the same time.

## Limits that were narrowed and restored

The baseline excused satellite-only sites, repeated faults of one owner, slowdowns below 100 kbit/s and more
([test_changes_review.md](test_changes_review.md)), and 7 of 50,000 fresh seeds still missed a time limit. Without those excuses
and before any fix, 1 of seeds 1 to 20,000 failed. [port_search.md](port_search.md) has the fixes.

Gateway takeovers, drains and key changes then entered the plans. Each range below was new when it ran, and ran once.

| Seeds | Commit | Failed | Causes |
|---|---|---|---|
| 7,000,001 to 7,010,000 | `9e03785` | 3 | Two of downstream counters after gateway faults, which pass now. In 7004328 a group without slots refused a bundle that the 3 s idle timeout had released. |
| 8,000,001 to 8,010,000 | `c87d106` | 3 | Two more of counters, which pass now. In 8000979, overlapping pairwise partitions stalled a site with only a satellite left for 3.4 s. |
| 9,000,001 to 9,010,000 | `ad138f6` | 5 | Downstream counters in 9000518, 9005964 and 9007169, and the resume time in 9005374 and 9009704, which still fail. |
| 11,000,001 to 11,020,000 | `db8c7a2` | 3 | Counters in 11013457, and two resume times |
| About 40,000 from 11,100,001, ended by a timeout | The shutdown fixes below | 8 | Counters in 11128343 and 11140315. Still open: a backlog that stays pending under key changes (11125796), a late recovery on slow channels (11110194), a join that is 30 ms late (11103605), and three resume times. |
| 11,300,001 to 11,312,000 | `b647763` | 4 | Resume times |
| 12,000,001 to 12,010,000 | `b647763` | 1 | The resume time in 12007078. This range also ran before the last fix below, with the same result. |

So 10,000 new seeds have not passed together. Earlier ranges left two more kinds of failure open. A partition between an owner
and the only reachable ingress evicts neither (2023935). On channels that are slowed to 20 to 30 kbit/s, below the offered load,
repairs stall a flow for up to 5 s (2008906, 2034113, 6008836). These numbers refer to the plans of their time.

The wrong counters had these causes:

| Seed | Cause | Fix |
|---|---|---|
| 9007169 | A gateway ended 10 s after SIGTERM although no quorum existed to replace it. | It waits for the quorum. |
| 9005964 | A gateway that had stopped reading packets to save its counters then handed them over as exact. | It no longer hands over. |
| 11013457 | The ledger stopped during a handover, and the forwarding stream timed out after 10 s. | Keepalives, and no idle timeout before the commit |
| 11128343, 11140315 | The kernel's drops were added only to served shards, not to one being acquired or forwarded. | All three receive them. |
| 9000518 | The checker dated a delayed handover from the last of several adjacent outages. The gateway had declared the failover. | `69357c7` |
| 7102987 | Each key change suspended the 3 s queue limit, so the missing packets were still queued at the site. | `578ffc3` |

## The failures that remained

This section precedes the [stall rule](stall_rule.md).

At `94da327`, 4 of 20,000 new seeds failed. Each row is one cause; a test with a directed plan fails without its fix.

| Seeds | Cause | Fix | Test |
|---|---|---|---|
| 11125796 | A key change returned the queue to the gateway, and the next term took the packets for new ones. Delays reached 12 s. | The owner keeps their enqueue times. | `DownstreamPacketsKeepTheirAgeAcrossKeyChanges` |
| 60015157 | Packets in a gateway's hold were in no counter after its crash. | The owner's copy counts those that it returned, and the replica the rest. | `CountsThePacketsThatACrashedGatewayHeld` |
| 35002039 | The same with one gateway, whose checkpoint left out the hold | The checkpoint counts it as `unconfirmed`. | `CheckpointCountsThePacketsThatTheOnlyGatewayHeld` |
| 60002389 | A cut-off standby proposed a takeover, and did not replicate while that waited for a quorum. The holder crashed 4.5 s later. | It proposes only after the ledger has answered a read. A quorum lost between the two still has this effect. | `StandbyThatWasCutOffReplicatesAgainDuringALedgerOutage` |
| 12007078, 13006997 | An isolated holder could neither remove its draining standby nor hand over to it. | It hands over. | `DrainingStandbyReplacesAHolderThatIsCutOffFromTheServers` |
| An excuse | A drained server took no orphan. | It does after three auctions without another winner. | `DrainedServerOwnsOrphansOnlyWhileNoOtherServerCan` |
| 13000767, 21004163 | A channel without a round-trip sample backed off to 8 s in a search. | Only its first port waits longer. | `ChannelOfUnknownDelayDoesNotBackOffInASearch` |
| 14000280 | Seven ports in a row reached the isolated one of two servers. | A new port every 125 ms from 0.9 to 4 s, with 15 kept open | `LongSearchChangesPortsFaster` |
| 11110194, 14000195 | The initial capacity is 15 times that of a slow channel, and took over 500 ms to fall. | The first measurement of a long queue replaces it. | `FirstBurstDoesNotKeepOverflowingASlowChannel` |
| 17004093 | Those ports, four DNS addresses in turn and a request every 250 ms: each request went to one of the two dead servers. | A request every 120 ms during a search | `JoiningChannelSendsARequestFromEachPortOfASearch` |
| 11103605 | A blackhole held back a satellite's acceptance. | A receipt on another channel completes the join, a change made for the cost of joins. | |
| 21067251 | The model's TCP delivered ten unacknowledged segments however far apart. The model was wrong. | Its window ends at the retransmission timeout. | `OwnerResignsIfOnlyItsPacketsToTheGatewayAreLost` |

Any change alters every run, so a seed can also pass by chance. That is so for 9009704, 13001370 and 13016167.

The slow channels were tuned on 300 sites with two channels of 0.25 Mbit/s upstream, one run each. "Bursts" offers 0.3 Mbit/s per
site. "Slowdown" offers a tenth of that, and cuts the rate to 11% for 5 s.

| Variant | Bursts: upstream packets lost, p99 delay | Slowdown: median and longest stall |
|---|---|---|
| Before | 12,952, 1,188 ms | 1.6 and 4.3 s |
| End every interval after 40 ms of queue | 692, 827 ms | 1.8 and 4.8 s |
| The same, with a minimum capacity of 16 instead of 64 kbit/s | 692, 827 ms | 2.2 and 6.1 s |
| Correct only the initial capacity (chosen) | 550, 909 ms | 1.7 and 5.1 s |

The guess that the minimum capacity caused the stalls of a slowdown was wrong. The channel's queue then holds 1.8 s, and no
variant shortened them.

These causes are open:

| Seeds | Cause | Why it is open |
|---|---|---|
| 9005374, 60002995, 60010977 | The sites cannot reach the owner, and a partition separates it from the only servers that they can reach. | An owner could resign on a rejoin from an ingress that it does not hear. That rejoin comes after 2 s, and needs a third server as coordinator. Not built. |
| 15007958, probably 18009702 | A site's load exceeds its fast channels, and a new term resends the backlog first: 1.57 s after a gateway crash. | The stream is ordered. |
| 20055542 | Channels slowed to 30 kbit/s | See above. |
| 17005647, 17006054, 18004593, 18006685, 21038514, 21073478, 21100072 | Several short faults in a row, at a site with only a satellite | Each costs a round trip. |
| 21001726, 21136102 | A gateway failed while no gateway reached a ledger member. The checker charges the wait to a fault of the owner. | No service was possible, but the excuse was not widened. |
| 18009566 | An isolated old owner accepts a satellite's request after the session has a term, and the agent ignores that answer: 1.34 s. | Found last |
| 18001888 | 3.17 s from the end of a blackhole of two slow channels | The cause was not found. |

Each of these ranges was new and ran once, while other changes to the product landed between them:

| First seed | Code | Passed |
|---|---|---|
| 15,000,001 | `f1e7222` | 11,998 of 12,000 |
| 16,000,001 | `7e1b21d` | 10,000 of 10,000 |
| 17,000,001 | `752838d` | 9,997 of 10,000 |
| 18,000,001 | `131700e` with the fix for 17004093 | 9,995 of 10,000 |

The seeds from 20,000,001 to 21,200,000 were screened for plans with seven faults or more, two of them partitions.

## Soak

Measured on real processes with `bench/soak.py`, on a machine that other work kept at a load of 60 to 90.

| Seed | Memory, second to last quarter, MiB | Descriptors | Checker |
|---|---|---|---|
| 11 | Servers 44 to 49, 45 to 49 and 46 to 53; gateway 10 to 16. The last two exceed the limit. | Flat | Invalid: the machine stalled for up to 6 s, and time limits were missed. |
| 12, a later build | Servers 38 to 39, 42 to 43 and 41 to 45; gateway 7 to 9. Within the limit, and at most 0.2 in the last quarter. | Flat | 188 faults and no safety violation. 10 joins took up to 1.5 s; the cause was not found. |

The stalls of the first run filled a packet pool to 7.5 MB, against 1 MB in the second, and a pool keeps its blocks. That probably
explains its growth.

## 400,000 sites

`growth.toml` did not finish in 63 minutes. At a tenth of the sites it took 324 s, with a flat profile: no function had over 4%,
and nothing grew with the server count per join. Each event touches another site or server, so the time goes to cache misses.

| Option | Result |
|---|---|
| Optimize one thread | Not pursued: the profile offers no factor of four. |
| Parallel product logic under one event queue | Not built: the queue and the fabric, a fifth of the time, would stay serial. |
| Lanes with windows of 100 µs, the fabric's delay | The first 5 s at full size take 95 CPU seconds in lanes. Scheduled on 16 threads their critical path is 17.9 s, because a window holds few events and a handshake takes 300 µs. 6.8 s are serial. |
| Windows of 500 µs, with timers rounded to them | 74 CPU seconds, a critical path of 9.5 s and 5.2 s serial. Chosen. |
| Idle threads spin with `sched_yield` | On a busy machine they got 15% of a CPU. They now sleep on a futex. |

At a quarter of the sites the scenario keeps every promise in 727 CPU seconds. That predicted 3,000 CPU seconds and 15 GB for the
full size, which [simulator.md](../docs/simulator.md#large-scenarios) confirms. It keeps 4.4 of 8 cores busy.

## Does the generator find subtle defects?

Each row is one edit, run for 1,000 seeds.

| Edit | Failed seeds |
|---|---|
| A join replaces the live session without confirmation | 294 |
| The ledger ignores conditions on bundle records | 226 |
| An ambiguous commit counts as failed | 52 |
| A restarted gateway starts a known session at sequence number 0 | 25 |
| The gateway accepts a claim of any epoch | 17 |
| A confirmation keeps the other pending sessions | 10 |
| An owner resends unconfirmed packets to a restarted gateway | 3 |
| A restarted gateway ignores the epochs in the ledger | 0 |

The last has no visible effect here, most likely because an owner that loses its trunk also discards its term, and an agent
never returns to a lower one. The Spin model, whose owners keep their packets, fails without that read.
