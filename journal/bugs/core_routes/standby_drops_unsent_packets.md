# A standby dropped its unsent packets at a handover

**Found by** the simulator: seed 1235 of `handovers`.

**Cause.** A late router moved flows to the standby, which needs about 130 ms between zones to start forwarding. A handover in that time dropped all that waited, because the
route might have returned to the holder meanwhile. The holder's `FlowHistory` knew whether it had.

| Option | Verdict |
|---|---|
| A permanent forwarding connection | Not built. It costs a marker per shard every 5 ms, and a holder of 0.4.0 would track every flow. |
| The holder postpones the handover | Not built. It cannot know of the last 30 ms. |
| The standby aborts the handover | Not built. That ends the terms. |
| The handover carries the history | Not built. It is up to 2 MiB for every shard. |
| The successor asks for the flows that wait | Chosen. `FlowQuery` travels with the first answer to the predecessor, so it adds no round trip. |

A packet passes only if the predecessor's last one of its flow is earlier. Without a response, as from release 0.4.0, it is dropped as before. So are packets that are over 300 ms old,
and the flows beyond 7,000. The reduced plan lost packets with 80 of 120 seeds before, and with none of 100 now (simulated).

**My first version reordered packets,** with 3 of 2,500 new seeds. It compared a packet's arrival with the predecessor's time less its probes' round trip, so a packet of a slower path passed. It also took the clocks'
offset from the lower bound, which had drifted by 7 ms since the handover. It now compares the earliest time with the predecessor's arrival, at the middle of both bounds. Of 250 plans with route losses of 60 to 100 ms between zones,
2 reordered packets before any change, 8 with the first version, and 1 now, which is one of the 2. A link whose two directions differ in delay still shifts that middle.

**Cost.** Two records. The hash of `identify_flow()` now crosses between gateways, so a release that changes it must use new record types.

**Tests.** `PeerForwardingTest.UnsentPacketsOfAStandbyPassUnlessThePreviousHolderHasDeliveredLaterOnes`, `FlowSequencerTest.PacketFromBeforeAHandoverPassesOnlyAfterThePredecessorsReport`,
`FlowSequencerTest.PacketFromASlowerPathMayPrecedeWhatThePredecessorHasDelivered`, and the stored plan `standby_has_unsent_packets_at_handover`. `ShardRoleTest.SuccessorDropsPacketsThatTheHolderMayHaveOvertaken` expected the drop although the holder had no packet. It now gives the holder a later one.
