# Why random plans miss a time limit

**Found by.** The simulator. Of 327 seeds that had missed a limit or a count, 291 still fail. A script sorted them by their logs, and
about 30 were traced, the longest first. Nothing here is fixed.

| Seeds | Example | Cause |
|---|---|---|
| 162 joins | 95007712 | In the examples, half or more of the servers that receive the site's requests have failed. |
| | 80001344, 96003812 | The only servers that work were drained, and have not reached the ledger since the `undrain`. Their routes stay withdrawn. |
| 91 stalls in which the site is told `no_gateway` | 96004038, 95008525, 413014183 | The holder works, but has lost most voters and the ledger. It must not write. |
| | 412002379, 413011642 | The successor of a handover fails while the ledger is down. |
| | 412005683, 413007173, 412003676 | The holder is cut off from the servers and its standby fails. A third gateway waits while they could form a lease with a server that it does not reach. |
| | 412017714 | A standby whose trunk port is blocked takes the shard from a holder that it cannot hear, and keeps its lease. |
| | 96004104 | The successor is cut off after its commit, and the previous holder has begun to stop. |
| 34 other stalls | 413020845, 413008848 | A new term numbers about 50 packets in 150 ms on channels of 0.25 Mbit/s, and a call waits behind them. No fault is needed. |
| | 412010544, 80007681, 412010300 | A geostationary site has no session when the ledger returns, and waits for its next retry. |
| | 95000289 | In a group of two, a server that receives nothing evicts the other, which then waits 2 s. |

The 1 s of a single gateway fault is missed in the first 2 s of a group's life (601316), because a holder compares its trunks with the
standby's minimum over that time.

## Refusals

The six seeds of [no_refusal_while_gateway_lacks_lease.md](bugs/ownership/no_refusal_while_gateway_lacks_lease.md) get their refusal. One of 15,500 new
seeds did not (505058): its owner announced a new term just before it was cut off again. That restarted the agent's stall detection,
and over a geostationary channel the refusal arrived after 3.5 s. Accepting a refusal of the previous term was not tried, because a
late one would tell a site with service that it has none.
