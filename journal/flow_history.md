# One exit that knows what has passed

Replaces the rules of [arrival_times.md](arrival_times.md) for a flow's first source, for a new forwarder and for slow links. Its boundary stays.

**Problem.** Testers reordered or dropped downstream packets in seven ways, on unchanged programs. The sequencer knew nothing of the time before a forwarder had
connected, and filled that gap with a settling time, a certainty deadline, a takeover flag and an expected source. No simulated plan had a drain between zones.

## What has passed

| Option | Verdict |
|---|---|
| Drop every forwarded packet that precedes the connection | Not built. A late router moves its flows to an idle gateway in a plain drain, and they would lose the first 90 ms. |
| One time per bundle | Not built. The same loss, if another router carries one flow of the bundle. |
| Track all flows for 35 s after each handover | Not built. It is another timeout, and the tracked path is the slow one. |
| A table of times by flow hash, written for every packet | Chosen (`FlowHistory`): 2 MiB per thread, two slots of one cache line. A collision can only cause a counted drop. |

Hashing and writing take 16 to 19 ns per packet with 1,000 to 100,000 flows, in a loop on a busy machine. That is about 1% of a gateway's time per packet. I did not time a whole gateway.

`pass_packet()` is the only exit. A packet passes if it has its flow's source, is certainly later than what has passed, or follows a tail. A new flow has no expected
source any more: it waits for the watermarks like any other.

## Zones

A round trip of 30 ms leaves the clocks' offset uncertain by 30 ms, which is the whole window for a tail. The bounds alone call every short return a tail, and the middle
alone reorders on an asymmetric link. So the estimates choose between a tail and a return, and the bounds decide every drop. For 1 s after a handover, the direction from the previous holder counts as known.

The successor takes the offset from the standby's connection, so a late first marker no longer widens the handover's packets. Any other forwarder waits for the answer to its first marker.

Between zones, packets take the backbone until the core follows the old zone's router, and then overtake each other at one core port. Keeping that router on the previous
holder would need a new policy on every router. The detour lowers the hop limit instead, so a rise of the hop limit is a change of the source, and its tail goes first. Flows stay
tracked while one has a lower hop limit than it had at the previous holder, for up to 35 s.

## The group's own announcements

A holder whose lease lapsed announced the same rank as its standby, so each lapse could move the flows twice. A minimum duration would delay the successor's routes too. The standby's
route now ranks below the holder's backup route, and an earlier role's below both. A router that ignores the MED still has the tie. A watchdog's withdrawal still has no
minimum duration: for 2 s after a stall or a takeover, no forwarder's packets count as a tail instead.

## Wrong guesses

- *Lowering the standby's rank is enough.* A previous holder that read the commit first took the flows back for 20 ms (seed 1111 of `handovers`).
- *Packets that an earlier holder takes from its trunks are at most 200 ms old.* They have no times, and seed 61 of `faults` had older ones. They now precede whatever the successor had.
- *The tail may use the whole measured interval.* A stalled link widens it, and the model test found a return that passed as a tail at seed 86.
- *A flow's previous source has a tail.* Not if the flow had paused, and resumed there after its first packet at the next source (seed 3850).

## What remains

A late router can move flows for under 100 ms between zones. Their order is then unknown, and a few packets are dropped and counted (simulated).
[A later fix](bugs/core_routes/standby_drops_unsent_packets.md) keeps the packets that reach a standby just before a handover to it.
A flow that mixes fragments and whole packets is now one flow, so it can have counted drops while two routers that carry its parts disagree.
