# A drain between zones reordered packets at one core port

Found by a model that wrote none of the code. With BIRD and a round trip of 10 ms, single packets arrived 5 to 7 ms late.

**Cause.** The old zone's router sent packets over the backbone until the core followed it. The direct ones overtook those, and the sequencer saw one source.

**Fix.** In a gateway with a zone, a packet whose hop limit has risen waits 30 ms for those with the lower one. See [flow_history.md](../../flow_history.md), also for the cost.

**Tests.** `PeerReceiverModelTest.PlannedHandover*`. The simulator has no backbone between its routers.

**A regression of that fix,** which a further tester found: the sender chooses the hop limit, so every drain sorted the bursts of a flow whose hop limit alternates.
A rise now counts only for a flow that has kept its hop limit, or that returns to the one that it had at the previous holder. Requiring the first alone failed the model
test, whose sparse flows have too few packets. `FlowSequencerTest.KeepsTheArrivalOrderOfBurstsWhoseHopLimitAlternates` and `varying_ttl_reorders_flow_in_drain` show it.

**Still open.** The hop limit is a guess. A flow that starts in a detour's last milliseconds, or varies its hop limit, is not protected from the detour. One that first
varies it during a handover can have one burst sorted. A mark from the other zone's router would record the fact.
