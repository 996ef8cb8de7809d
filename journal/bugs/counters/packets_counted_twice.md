# Delivered packets were also counted as lost

**Found by.** A tester, a model that wrote none of the code.

**Symptom.** After the power loss of a host that was owner and holder, 159 packets were `unconfirmed` and 51 were missing. A
handover over a lossy link had the same effect. The checker had no upper bound on `unconfirmed`; it now requires that the
categories add up to no more than was sent.

**Causes and fixes.** Two lower bounds on the same packets were added. They now merge by the maximum.

- A replica's pending and held packets became `unconfirmed`, and the site's report or the owner's copy added them again. They now stay
  pending until that report or copy arrives. So does the excess of a witness's total.
- If the connection of a handover broke, the previous holder counted every forwarded packet, also those that the successor had.
  Both now count them under one source that derives from the tenure. The records' format is unchanged.

**Cost.** Without an owner's copy, a lost packet can be taken for a later one that was delivered. The listed outage therefore
starts 4 s earlier if an owner failed too, instead of 0.5 s. A gateway replicates a bundle at each heartbeat while its trunk has a
long queue.

**Failed attempt.** At first only the latest handover's source was kept. TCP delivered a cut-off gateway's counts to the witnesses
seconds later, after the next handover, and they were counted again.

**What remained** is in [counts_of_other_gateways_added_twice.md](counts_of_other_gateways_added_twice.md).

**Tests.** `BundleAccountTest.CountsNoPacketTwiceAfterTheLossOfHolderAndOwner`,
`BundleAccountTest.HeldPacketsOfAReplicaMayHaveReachedTheOwner`, `OneWayPartitionTest` under the stricter checker,
`tests/faults/counters/host_failure_counts_packets_twice.py`, `tests/faults/counters/lossy_gateway_counts_packets_twice.py`.
