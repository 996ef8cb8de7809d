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
channel's backlog from before a site started. No independent review has checked them.

`tests/end_to_end/failover_test.cpp` was changed after it failed and before its first commit: an iperf3 load was added, and the
channels went from 10 to 5 Mbit/s. **The test was right, and the load hid a product limit.** An idle channel whose ingress server
had died was reported as up for 25 s, and was no spare in that time. The owner now asks for a probe of each channel whose
ingress was evicted. The test runs at 10 Mbit/s, idle and loaded, with its 15 s limits. A blackhole on an idle channel is still
noticed only after up to 25 s; [bonding.md](../docs/bonding.md) says so.
