# A short route loss reordered flows

Found by a model that wrote none of the code. A route loss of 16 to 30 ms between zones reordered about 80 packets. A pause of all gateways did the same, through the watchdogs' withdrawals.

**Cause.** The route returned before the standby had connected. The holder passed newer packets without recording them, and then accepted forwarded ones that were up to 30 ms older.

**Fix.** Every packet records its flow's time, and the sequencer's only exit compares with that. See [flow_history.md](../../flow_history.md), also for the cost.

**Tests.** `route_return_before_forwarder_reorders_packets`, `FlowSequencerTest.KnowsWhichFlowsHavePassedBeforeAForwarderConnects`, `PeerReceiverModelTest.RouteLosses*` and the `handovers` plans.
