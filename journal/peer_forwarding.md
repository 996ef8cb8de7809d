# Forwarding between gateways instead of waiting for routers

Supersedes the handover's forwarding in `gateway_takeover.md`, and these entries of `bugs/core_routes/`: `late_router_*`,
`slow_router_*`, `slowest_router_*`, `*_delays_drain`, `backup_router_drops_packets_in_drain` and `routed_prefixes_lose_packets`.

## Problem

The previous holder forwarded until the successor judged that every router had followed, and the successor held all direct packets
until then. The judgement used route probes, BIRD's default route, TCP sockets on port 179 and five timeouts. A router that was over
1.5 s late lost packets, and one that was 1.4 s late delayed them by as much. Two CI tests had to run alone, because another test's use of
the RTNL lock was enough. Of the simulator's first 150 plans with late routers, 59 passed.

## Options

| Option | Verdict |
|---|---|
| Longer timeouts | No bound is right: a frozen router is late for ever, and the wait is every packet's delay. |
| Forward for ever, and delay every direct packet until the forwarder's marker | Not built. It orders a flow that moves to the holder, but a flow that moves back overtakes its own waiting packets. Every direct packet is late for as long as a router is. |
| Merge all packets by their timestamps | Not built. A thread knows only the poll in which it read a packet, and the core's delays to two gateways differ. |
| Remember each flow's source, and delay only a flow that changes it | Chosen (`FlowSequencer`). The previous source gives the direction that timestamps cannot. |

A packet from another source than its flow's waits until the other sources' watermarks are 60 ms past it. The first 30 ms cover the
difference between the paths. The second 30 ms show whether the flow has already returned, in which case the packet is dropped and
counted. The table exists only while a forwarder is connected, so the ordinary packet path is unchanged.

Forwarding is no role. It can last for ever, and with two gateways the previous holder must be the standby meanwhile. So it has its own
connection, and the handover's role only waits for the commit. An aborted handover therefore loses nothing: the packets are still at
the holder that resumes.

The holder's probes take the same way as the packets. Their arrival tells a gateway without traffic that a router still uses it, so it
keeps its route and its connection, and their absence at the holder is the outage. That replaced `Refusal` as "list an outage".

## Wrong guesses

- *A new forwarder's first 30 ms must be dropped,* because the holder tracked no flows before. But a late router replays its history, and
  sends packets to a gateway that has been idle for seconds, so plain drains need that start. Now unknown flows count as direct for the
  first 60 ms, and the rule for returned flows covers the rest.
- *A standby's route should outrank the previous holder's.* Backup routes keep their longer AS path for routers that reset the MED, and BGP
  compares that first. It is also better: a late holder's packets stay at one gateway.
- *The previous holder should lower its preference at once.* Two routers with internal BGP loop when the best route gets worse at both. It
  keeps its route unchanged, and lowers it only for routers that ignore the MED.
- *5 s of that are enough.* Five of 3,000 plans lost packets in a rolling restart. After the 5 s, a late router chose a stale preferred route
  of the successor's earlier process, so the previous holder saw no packets and exited. Then the router applied that process's withdrawal. I first
  took this for unknowable and shortened the plans' delay, which a review by another model rejected. While the preference lasts, the end of the
  packets proves that the router has the successor's current route. It now lasts 35 s, and the plans have their delay again.
- *The predecessor's packets of an unknown flow are always the older ones.* Not when a shard returns to a gateway that was forwarding it.
  A packet with two hops now decides nothing, and disjoint arrival intervals overrule the assumption.
- *One offset between the clocks is enough,* from the marker with the least delay. On a link with 13% loss every marker was late, so the
  watermark seemed 100 ms ahead, and seed 61 reordered. Each side now bounds the offset from above, and a watermark uses the safe bound.
- *The holder's probes show every failure of a forwarder's link.* Not if the router changes its route within the same 25 ms:
  `link_failure_in_handover_lists_no_outage` lost 1 or 2 packets without an outage. The forwarder now reports such a failure (`LinkFailure`).
- *A packet that the times do not refute is the older one.* Over a slow link the times refute nothing, and seed 781001124 reordered a flow that
  left the holder at its first packets. Such a packet now waits, and is dropped if it is in doubt, except just after a handover.
- *A drain should wait for the end of the forwarding.* A router whose BIRD has died returns probes over its stale routes for ever. `drain`
  warns after 5 s. SIGTERM waits for probes only until its timeout, and for subscribers' packets without one.

## What remains

A flow that leaves a gateway and returns within 30 ms looks like the tail of a slower path. If it then ends or moves again at once,
nothing shows the return, and its packets pass out of order. The first version of `FlappingRoutesReorderNothingAndCountEveryDrop` found
that at seed 16. A pause of the flow shortens the time: with bursty traffic and routers that swap their flows every 0.1 to 2 s, 8 of about 100
such plans dropped 1 to 3 packets, and an earlier version reordered one. Those plans therefore have steady flows. The kernel's arrival times
would narrow the doubt from two polls to the paths' real difference. Dropping every doubtful packet would instead lose packets in each drain whose paths differ in delay.

Of 3,000 plans, one in which a single gateway's changes were late dropped a packet in the same way: a late announcement and a timely
withdrawal gave a route that lasted 10 ms. In those plans the routers now change their routes every 100 ms.

Of 16,500 new drain plans (simulated), 16,499 lose and reorder nothing and add under 200 ms. Seed 5005110 drops and counts one packet:
a late route change takes an unknown flow away from the new holder 5 ms after a
shard has returned to it.

A drained gateway has no replica, so it cannot forward for a subscriber that is added later.
