# A restarted gateway counted delivered packets as lost

**Found by.** A tester, a model that wrote none of the code.

**Symptom.** At 15c68c6, when the shards returned to a restarted gateway, 30 of 26,824 upstream packets were counted as lost and not
billed. All had arrived.

**Cause.** A packet is `unconfirmed` if a probe beside it is lost. The script already passed three times in a row after the fixes of
the routes (`previous_holder_announces_again.md`, `packets_acknowledged_before_their_route.md`); which of them removed its trigger was
not traced. One way to lose probes in a handover remained. A new holder stopped probing its previous address once the new one had
returned through *any* router, while the router that carried its packets could still send that address to the previous holder.

**Fix.** Only a probe on the path in use retires the previous address.

**Cost.** None.

**Tests.** `PathMonitorTest.KeepsThePreviousAddressUntilTheRouterInUseHasTheNewRoute`,
`tests/faults/counters/gateway_restart_counts_delivered_packets_as_lost.py`.
