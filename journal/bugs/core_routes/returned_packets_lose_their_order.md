# Packets that returned to a successor lost their place

**Found by** the simulator: seed 4334 of `handovers` dropped four packets, and seed 31593 reordered one.

**Cause.** A standby forwarded packets to a holder that was handing over to it, so they came back. Two links between zones had widened their times to 60 ms, and
they made the predecessor the flow's source, although the core had sent the flow to the successor. If a late route then moved the flow for a moment, the predecessor's
packets passed as a tail, ahead of older ones at the core port.

**Fix.** A forwarded packet names the gateway from which its sender had it. The successor passes its own packets at once, as earlier than all that wait, and takes the core
port for their flow's source.

**Failed attempt.** Narrowing only their times left 8 of 120 seeds of the reduced plan failing, of 31 before. With the source too, none of 200 fails (simulated).

**Cost.** Two bytes per forwarded packet. Release 0.4.0 ignores them, and handovers from it keep the bug.

**Not fixed.** Between zones, a route of under 100 ms can still cause a counted drop, because the clocks' offset is uncertain by the round trip.
The reduced plan of seed 31593 has a route of 30 ms and delays that differ by 22 ms, which the guarantees exclude. It still reorders a flow that had paused with 2 of 100 seeds, so it is not stored.

**Tests.** `FlowSequencerTest.ReturnedPacketShowsThatThePredecessorHasNoTail`, and the stored plan `forwarded_packet_returns_in_handover`.
