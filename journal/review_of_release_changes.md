# Review of the last changes before 0.4.0

A model that wrote none of the code read the tests and the checker from 82f11e3b to e593d097, and the product from 7c188a68 to e593d097.
It built and ran nothing, so no finding has been reproduced. It did not read the web page or the API's description.

## Tests

All 449 fault cases still exist by name, and two are new. The merged ones have their former triggers, timing and limits. No test left `make test`,
and four joined it. The two scripts that accepted any result now have bounds, which are still above their promises' limits.

| Change | Verdict |
|---|---|
| `docs/guarantees.md`: a router's lack of one shard's route for under 200 ms can be in no outage. | **A weaker promise**, although it describes the earlier behaviour too. The checker reports such a gap from 50 ms on. |
| The checker excuses a packet without a route during a gap of under 50 ms. | **A new excuse.** It is wider than its cause: a gap of any prefix at any router counts, also one that a gateway's own withdrawal has caused. |
| It excuses a dead hash bucket whose path was down for all but less than the detection time. | A new excuse. Justified, since no probe can tell. It has a stored plan, but no test of its bounds. |
| It excuses 600 ms at a crashed standby in a service outage, and a holder's crash within 600 ms after the owner's. | Two new excuses. Justified: every copy is gone, the guarantees said so before, and tests bound both. |
| `Simulator.StaleStandbyLacksNewPool` is expected to fail. | A new known issue, in which packets are in no counter and no outage. |
| An overloaded holder returns a shard to a gateway that is not overloaded. | Justified: the former expectation was the bug. The other cases remain. |
| The profile tracker's fixture, and the refusal of a profile's `Idempotency-Key` | Justified: both follow changed behaviour, which new tests cover. |
| `random_faults_break_promises` has more sites, clients and kinds of faults, so its seed draws other faults. | No limit changed, but the former draws are no longer run. It gets 5 CPUs and a link emulator with real-time priority, and some clients pause during a restore. |
| The emulated Debian kernel's timeout is 900 s instead of 280 s, and each test in the virtual machine has its own timeout. | Not described by its author. Neither timeout checks a promise. |

## Defects as of e593d097

| Where | Defect |
|---|---|
| `StandbyLink::hand_over()` | It dates the trunks' waiting packets 200 ms back, and the queue now rejects those from before a takeover. A handover in a tenure's first 170 ms can thus drop them all. They are counted. |
| `TcpDialer::handle_datagram()` | The pong of a late join counts as traffic of the channel. After a server that answers pings but no join, the channel keeps minimum segments. |

It found none in the idempotency keys and their backup and restore, the address allocator, the first RADIUS answer, the standby's clock bound,
the overload control or the successor of a TCP connection. The stored formats only gain one family of keys.
