# Review of the speed and API changes

A model that wrote none of the code read the changes from f5f03d77 to 7c188a68. It built and ran nothing, so no finding has been reproduced.
It did not read the scheduler, the congestion control, the prefix delegation, the pools, RADIUS or the page.

## Defects as of 7c188a68

| Where | Defect |
|---|---|
| `src/api/group_routes.cpp:90` | A profile's `PUT` and `DELETE` ignore `Idempotency-Key` and `If-Match`, and `PUT` ignores `version`. A late retry replaces a newer profile, and answers 200. |
| `src/api/dispatcher.cpp:22` | Each forged token of the right form costs a ledger read and one of the 12 shared contexts. A client without credentials can thus cause 429 for the others. |
| `src/gateway/forwarding/forwarder_backlog.cpp:37` | A new session's claim discards the previous session's whole backlog, with no skip record, if it exceeds one poll's budget. Nobody resends those packets. |
| `src/api/subscriber_routes.cpp:179` | Minor: once 8 later keys have displaced its key, a repeated request makes a used enrolment secret valid again. |

It found none in the roles, the input limits, the restriction, the rate of the site logs' commits, the orphan's commit without a notice, the sampled witnesses,
the trunks on demand, the batched writes with their deadline, or the order within a bundle's backlog.

## Tests and promises that are weaker

| Change | Verdict |
|---|---|
| The site targets' `cubic` and `call+cubic` use Linux's CUBIC. Two models replace the standard CUBIC of `quic`. | Justified as the senders that users have, but the slower standard CUBIC is no longer judged. A gain across this change is partly the lab's. The known issue remains listed. |
| Two of those targets divide by the channels' actual rates, not the nominal ones (`get_past_ceiling`). | Not described by its author. Justified, since the draws go both ways. Figures for varying channels are not comparable with earlier ones. |
| `lossy_published_port_of_few_sites_looks_healthy` must pass, but selects a server with two sites or more. | **The case of one site lost its test and its known-issue row without a fix** of `status`. The guarantees now state the limit, which is a weaker promise. |
| `ChannelsLeaveAServerWhosePublishedPortIsLossy` expects no demotion. | Justified: sites could forge one. The channels must still leave. |
| `FormerStandbyKeepsItsRouteWhileItLoadsTheAccounts` | Justified: the early announcement was the bug. The replacement also forbids an unknown destination. |
| `silent_refusal` ends with a later term that is offered nothing. | A new, narrow excuse. Justified, and its test shows that one more offer brings the violation back. |
| The lab sends sites to the answering servers while none is ready. | Not described by its author. Justified for routers with backup routes, but it lowers the count of late joins with no change of the product. |
| The lab's core reads the routes with a batch's first packet. A site host bounds its retired ports. | Justified: the first was reproduced as a defect of the lab, and the second favours no result. |
| The known-issue row of 42,438 uncounted packets after a zone's crash is gone. | Two causes were found and fixed. The 726 uncounted packets of an invalid run [on separate hosts](zone_power_loss.md) remain untraced, and have no row. |
| f5f03d77: `zone_failure_stalls_sites` waits until all servers are ready. | Justified: its fault, limits and assertions are unchanged. But a server that is not ready without a fault now only causes a log line, and the cause is unknown. |

## As strict, or stricter

- Stricter: the excuses for a dead bucket and a missing lease, the `zones` gate (3.5%), the `large` family, the simulated ledger's rate, the restore model, `looping_router_loses_unlisted_packets`,
  `FoldsOldRowsAndKeepsTheirFigures`, and the three known-issue plans, which must now pass.
- As strict: the stream records, the frame flags, the CSV cases, the URLs, the steering, the throttle, the overload benchmark's limits, and the qdisc tests. The contended one can pass
  without any contention, so the deterministic one carries the proof.
- Four new scripts are in `long_scripts.txt`. No existing one moved there.

## The efficiency figure

Since a97a3ae0, the lab's CPU accounting has only gained output, and no existing scenario file has changed. The whole peak runs with 4 threads per gateway instead of 6.
That can raise its figure by itself, but it is the size that `docs/sizing.md` recommends, so users get it too.
