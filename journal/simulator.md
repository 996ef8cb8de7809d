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

## Where the limits were narrowed

These failures were not fixed in the product.

- A fault of the next owner, or of the same owner after it has recovered, now has its own 3 s. Before, the checker added up a
  chain of failovers and charged it to the first fault.
- A site with only geostationary channels missed 3 s under several server faults in about 1 of 6,000 seeds, even after its
  port timeout went from 1.35 s to 0.9 s. Each try of another ingress server costs a round trip, and ECMP picks at random.
  Probing from several ports at once would help, and was not built. Such plans count the limit from the last fault.
- The resume time does not count while no server is in rotation, as after a restart of the whole group.
- A gateway that was paused for 42 s overflowed its socket buffer, and the packets that the kernel dropped were in no
  bundle's counter. That is a limit of the product. The model's queue from the core is now unlimited.
- An idle timeout of 3 s is not combined with a group that has no spare slots, which rightly refuses a released bundle.
- A slowdown leaves a channel at least 100 kbit/s. Far below that, a join's own repeats fill the queue.

## Result

At commit d344abe, seeds 1 to 10,000 pass. They were used to find the defects above, so seeds 1,000,001 to 1,030,000 were run
once as a check, and 6 of them fail. They are open; the causes are read from their logs and not confirmed by a fix.

| Seed | Miss | Cause |
|---|---|---|
| 1002199 | Resumed after 3.11 s | A new session's confirmations stayed on an isolated ingress, because a refused channel changes its port only at its next join. |
| 1010186, 1014184, 1027969 | Resumed after 3.10 to 3.65 s | Most of 3 or 4 servers were cut off from the sites or from each other, and the search for a working ingress took several tries. |
| 1015562 | Recovered 0.14 s late | One of two servers was in its hold-down, and `server_full` delays a retry by 3 to 4.5 s. |
| 1018005 | A satellite join of 1.07 s | Without a quorum, and with one server cut off from the sites and another crashing twice. |

Of seeds 100,001 to 110,000 and 500,001 to 510,000, two more found the `server_full` defect above. Seed 503979 is open: no channel
of its site works in both directions ([stateless_forwarding.md](stateless_forwarding.md)). Seeds 1 to 10,000 pass at the baseline.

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
