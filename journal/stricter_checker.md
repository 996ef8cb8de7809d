# The checker and the tests allowed more than the promises

**Found by.** A model that wrote none of the code, from the checker's source.

## Removed

| Excuse | Now |
|---|---|
| Uncounted loss at a paused or cut-off gateway, in both directions | Only where the gateway's process ended, or in a dead link. |
| A listed outage began 100 or 600 ms earlier and ended 50 ms later. | The error of the measurement: 2 ms in the simulator, 50 ms in a real run. |
| An interruption of under 50 ms needed no listed outage. | It is a violation, and a known issue. |
| The shard's `unattributed_packets` stood in for a bundle's counter. | Only the bundle's counters count. |
| Early upstream skips anywhere in a run with a gateway fault | Only between a fault of the site's holder and its next lasting term. |
| A site was unchecked after any outage near the end. | Only if its holder has a fault, or no gateway reaches the ledger. |
| 1.5 s for a gateway's fault; 3 s for a partial failure in random plans | 1 s and 2 s, plus one interval of the flow. |
| 1.5 or 3 s in two scenarios, seven cases of the audit and three tests | The promised figure. |

The shorter limits fail about 1 seed in 5,000 ([late_seeds.md](late_seeds.md)). On real processes, the audit's six single gateway faults
and `gateway_faults.toml` met the 1 s. The other changes found four defects:
[cut_off_holder_loses_its_totals.md](bugs/counters/cut_off_holder_loses_its_totals.md), [totals_of_two_earlier_holders.md](bugs/counters/totals_of_two_earlier_holders.md),
[new_session_discards_owner_copy.md](bugs/counters/new_session_discards_owner_copy.md) and [listed_outage_starts_late.md](bugs/counters/listed_outage_starts_late.md).

Random plans now change rate plans, routed prefixes, sites' keys and the group key. No simulated packet uses a routed prefix, and all
processes change their key at once. The checker does not know the plans, so it reports a packet lost as `rate_plan` as an early skip
(504650, 602396, 701211: a site above its new plan resends the backlog of an outage). `tests/faults/audit/changes_and_faults_break_record.py` records a run of real processes with all four and
an owner's crash; `make test` had none that combined them.

## Kept

- An outage of every ingress server stops a join's time, because that channel then drops everything. If no server has a path from the
  sites to the core, each site's owner has none and no working one is left.
- A join's parts before and after an outage are judged separately. One lost request would otherwise fail a geostationary channel.
- A link with 10% loss or 100 ms of delay does not count as working. "No working one is left" needs some threshold.
- "No free slot" is still computed for the whole group. Random plans never lack a slot.
- Plain IP packets carry no epoch, and only the owner knows when a downstream packet was numbered.
- The audit's allowance for uncounted packets in overlapping gateway faults, ThreadSanitizer's suppressions, and the limits of tests
  that no promise covers were not changed.

## Counters that are still wrong

| Seeds | Cause | Test |
|---|---|---|
| 500591, 500631, 504924, 1003555 | The core's link fails between two probes, or during a pause of its gateway. Nothing at the gateway differs from a run without those packets. | `UncountedLossTest.CoreLinkFailsBetweenTwoProbes` |
| 412010342, 412014897 | The gateway that dropped the packets ends before it reaches a server, or with all that have its counts. The outage is listed. | `UncountedLossTest.Standby*` |
| 1003190, 1004124, 1014184, 504474 | Holder and owner fail, and the next owner or the site's channels too. Lost packets are taken for later deliveries. | The seeds |
| 502839 | A holder stops receiving, and crashes later. Its packets of the first 40 ms precede the listed outage. | The seed |
| 600125, 701523, 702981 | Holder and owner fail, and the site loses power before its next term. Its last upstream deliveries are not counted. | [Fixed](bugs/counters/upstream_deliveries_of_replaced_holder.md) if the holder survives |
| 600623, 700554, 701633, 70001937 | A takeover follows a handover that did not finish. The forwarded packets are in a report and in a total. Merging the two by the maximum would hide the loss if the handover never arrived. | The seeds |
| 1005871 at 160e33c | A session that its site never received leaves its packets `unconfirmed` without a gateway fault. | None: two directed plans did not show it. |

Seeds 27102471 and 412008664 have `GatewayCountersTest.CutOffHoldersPacketsAreCountedAfterASecondFailover` and
`GatewayCountersTest.HolderThatStopsWhileCutOffWaitsForAWitness`.
