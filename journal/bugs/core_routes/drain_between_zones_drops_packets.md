# A handover between zones dropped or reordered packets

Found by a model that wrote none of the code. A drain at a round trip of 30 ms dropped 50 ms of every flow. With a ledger stall of 0.8 s, it reordered flows instead.

**Cause.** The first marker shared a message with the backlog, and waited for TCP's slow start. That delay counted as the clocks' offset, so the forwarded packets seemed later than the successor's own. A deadline of 600 ms decided between a drop and a wrong order.

**Fix.** The offset comes from the standby's connection, a marker is a message of its own, and the deadline is gone. See [flow_history.md](../../flow_history.md), also for the cost.

**Tests.** `drain_between_zones_drops_packets`, `slow_handover_between_zones_reorders_packets`, `PeerReceiverModelTest.PlannedHandover*` and the `handovers` plans.
