# A drain between zones reordered packets at one core port

Found by a model that wrote none of the code. With BIRD and a round trip of 10 ms, single packets arrived 5 to 7 ms late.

**Cause.** The old zone's router sent packets over the backbone until the core followed it. The direct ones overtook those, and the sequencer saw one source.

**Fix.** In a gateway with a zone, a packet whose hop limit has risen waits 30 ms for those with the lower one. See [flow_history.md](../../flow_history.md), also for the cost.

**Tests.** `PeerReceiverModelTest.PlannedHandover*`. The simulator has no backbone between its routers.
