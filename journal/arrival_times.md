# The kernel's arrival times order a moving flow

Changes the rule of [peer_forwarding.md](peer_forwarding.md), and supersedes its "What remains".

**Problem.** Of about 66,000 drain plans, three lost or reordered a packet, although the plans had been eased twice. In each, a flow reached
one gateway for a few milliseconds and then the other again. A thread knew only the polls between which it had read a packet, and allowed every busy
flow 30 ms for a slower path, so the packets after the return passed as that path's tail.

| Option | Verdict |
|---|---|
| Take the poll after a read for the arrival | Not built. A thread that is preempted for 10 ms would reorder packets in an ordinary drain. |
| Delay the current source's packets until the other's watermark | Not built. It copies and delays every packet while a router is late, and closes only the link's latency. |
| Arrival times alone, widened by the probes' round trip | Not built. A burst in the old gateway's receive queue, which no probe has met, would reorder the one kind of change that is common. |
| Arrival times, the probes' round trip, and the flow's last packet within 30 ms | Chosen. If that packet comes from the new source, the old one had a tail. Otherwise the flow has returned, and the times decide. |

The ring's record has 8 more bytes and costs one read of the clock per packet, which I did not time. A flow that changes its source waits 30 ms, or 60 ms as before if the order is in doubt.
Stalls no longer widen a packet's interval, so `set_read_time` is gone.

## The boundary

Take a flow whose packets arrive at gateway A at 0 ms, B at 5, A at 10 and B at 15. If A's path is 10 ms slower, the router sent A, A, B, B. With equal
paths and three changes of the route, it sent A, B, A, B. No input differs, and one of the orders is wrong. The product assumes the first, for a flow that was busy at A.
So a route may last for any time if the previous one lasted 100 ms, and otherwise needs 30 ms. Without that limit, 13 of 1,000 plans reordered packets (simulated).
If the paths do differ, a single return within that difference is ambiguous in the same way. A pause has that effect too: in seed 2003350, a flow sent one packet over a route of 292 ms. Plans with
different delays therefore have steady flows while the routers swap them. Before that, 3 of 6,000 plans failed (simulated).

A flow that pauses just as it leaves a slower path looks like one that has returned. The probes' round trip and the bounds of the clocks' offset cover the delay that they
have seen. Beyond it, the flow keeps the order in which the core delivered it.

## Wrong guesses

- *Every probe's round trip bounds the core's delay.* A new holder writes its first probes in the middle of a round, and they had the round's time. The bound was 21 ms, and a packet was dropped as doubtful.
- *The poll that reads a probe is exact enough.* After a pause, the bound stayed at 30 ms for 2 s and added to the skew. `short_holder_pause_reorders_downstream` then reordered packets that were 50 ms apart, on a
  busy machine. Probes now have the kernel's time too.
- *A window of 30 ms shows every return.* That script still failed. If a flow returns at the window's very end, inexact times hide it, so a packet of the old source in the next 30 ms counts too.
- *Only the queue's first packet can have been overtaken.* A packet from a slow link has a late upper bound, and is released behind later ones. The stored plan `route_returns_over_slow_link` found that.
- *Two seeds with counters of 0 were a fault of the counters.* The simulator read them once, within a handover. But the handovers were one: a holder whose routes were 1.6 s late gave its
  shard back after 0.8 s, and took it again 3 s later, for ever. A hold-down alone only slows that, so the next tenure also waits as long. My first version applied the wait to the thread's
  other shards in the same failure, and stalled them for 1.1 s.

## The limit of 35 s

A previous holder cannot tell a late router from one that ignores the MED, because both go on sending to it, and no address is announced only by its successor's current process. It must lower
its preference for the second kind before systemd's timeout. A router that applies all updates in order has then applied the successor's too, however late it is. So the limit concerns only one
gateway's updates that are 35 s later than another's. In rolling restarts with delays of 35 to 41 s, all 24 plans with a late router were lossless, and 9 of 24 with one late gateway lost a packet (simulated).
