# Why `zones` plans miss a time limit

**Problem.** About 1 in 55 `zones` seeds missed a time limit, and the goal is under 1 in 1,000. All figures are simulated
(`stackbond-lab simulate-random --plans zones`). The late seeds were sorted by their logs.

## Causes that are fixed

| Cause | Rule |
|---|---|
| Two sides that both could not end a lease evicted each other in turn. | Members that cannot serve yield only to a *qualified* challenger, which has a gateway and over a third of the servers. |
| A side waited out its hold-down, although no member worked. | An unanswered challenge ends the hold-down. |
| The larger side won, although its gateways had no trunk or no path to the core. | A gateway's heartbeat to the witnesses says so, and such a gateway does not count for its side. |
| The owners of a cut-off zone kept answering their sites, which therefore did not search. | A holder without lease, ledger and enough witnesses ends its terms. |
| A holder whose trunks failed handed over to a standby that had failed too, which cost 2.2 s. | A handover needs a recent grant, and no restart delay follows its timeout. |
| Delays for ranking added up to over 3 s. | A drained gateway waits 500 ms, and a side with at most a third of the members 1.1 s. |

Evicting a server that alone lacks the ledger after 1.5 s instead of 5 s ended more stalls, and was reverted. An eviction loses the packets in flight, and
`gateway_drain_drops_packets_of_owner_without_ledger.py` lost one at an owner that was working. The simulator allows that loss, so only real processes showed it.

## What remains

These are the 59 late seeds of 4,000 from 2004000001, on a build with the first two rules.

| Seeds | Cause | Verdict |
|---|---|---|
| About 26 | No side has over a third of the servers, or the ledger's quorum. | The guarantees exclude it, and the checker does not. A side with a third cannot know that the old lease has ended. |
| About 7 | A geostationary site joins while half of the servers are down. | Each attempt takes 0.6 s and reaches a working server by chance. |
| About 7 | Two holders fail in a row. | Each takeover is within the limit, and their sum is not. |
| About 4 | The gateway of the larger side has no path to the core. | Since fixed. |
| About 4 | Members without the ledger count for the size of their side. | Open |
| 11 | A slow ledger, and single cases | Open |

| Option for the first class | Verdict |
|---|---|
| Excuse it in the checker | Rejected. It would hide the stalls that follow such a period. |
| Witnesses that reach the ledger vote through it | Not built. It would help about 21 of the 26, and adds a second path to the rule that keeps two holders apart. |

The goal is missed. Even without the first class, about 1 in 120 seeds would be late. [seed_gate.md](seed_gate.md) has the counts.

## A second sorting

Of 6,000 seeds from 3001000001, 73 were late at 82f11e3b. Two further rules ended 7 of them:

| Cause | Rule |
|---|---|
| A server counted its trunks as proof of a gateway, and they outlast the gateway's path to the core by 3 s. Its side kept the members meanwhile. | A witness believes the gateways' heartbeats. They also say whether the gateway has neither the ledger nor a quorum of witnesses. |
| A holder without any trunk gave up its lease only if it had the ledger. | It does so in any case. Others may have the ledger. |

To sort the other 66, a scratch build of the checker excused the times in which a gateway had the ledger, but none that did also reached over a third of the servers. That build was not kept.

| Seeds | Cause |
|---|---|
| 42 | They pass with that excuse, so they have a state that the guarantees exclude. Typically one of three zones loses the others but not the ledger, and a second one fails. |
| 8 | A join. In the two that I traced, all seven timely ports of a geostationary channel led to failed servers. |
| 16 | Single cases: an owner or a standby that alone lacks the ledger beside another fault, two takeovers in a row, a ledger that loses two thirds of its responses, and upstream stalls on slow channels. |

| Option | Verdict |
|---|---|
| Witnesses vote through the ledger | Not built. It cannot help when the missing servers have crashed or lack the ledger. Even without all 42, 1 in 250 seeds would be late. |
| Twice as many ports for a join | Not built. It would remove about 1 late seed in 750, and add about five requests to every geostationary join of a dial storm. |
| A holder without a path, a standby and the ledger gives up its lease | Built and removed. It was meant for seed 3001000815, whose path was only degraded. |

The goal is still missed by a factor of ten.
