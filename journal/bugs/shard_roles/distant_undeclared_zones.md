# A congested link between hosts collapsed the group

**Symptom.** A review's `zones_steady.toml` puts 12 servers and 6 gateways into three groups 30 ms apart, with its own relay and no `zone`. Under 60% of 1 Gbit/s arrived, sites stalled for
over 10 s, and some runs had packets out of sequence or in no counter.

**Wrong guesses.** The congestion control's selection, the retransmission timeout, and that the distance itself was the cause. `ss` showed round trips of 180 ms: the relay
is one thread, and on this machine it was the bottleneck, with 256 MiB of buffer. Release 0.3.0 also delivered only 50 to 62% here, but moved almost nothing.

**Cause.** [The trunk window](../../distant_trunks.md#a-congested-link) followed TCP's smoothed round trip, which includes the network's queue. Heartbeats then timed out. The unbilled bytes and most
uncounted packets were still pending when the run ended, and settled in a run whose congestion ended 4 s earlier.

**The safety failures** reproduced in the simulator: 500 plans with round trips of 60 to 330 ms between three gateways, and two to five route losses, pauses, blocked trunks or ledger outages.

| Plans | Failure | Cause | Fix |
|---|---|---|---|
| 26 | A listed outage began up to 30 ms after its first lost packet. | The standby dated the holder's records with the connection's lowest round trip. | The holder dates them on the standby's clock, with a bound that holds for any delay. That deleted two estimates. |
| 1 | 163 packets out of order | An aborted handover's commit applied late. The successor then took over, and its drop of overtaken packets stopped at the first newer one, although the queue is not sorted across flows. | The drop is exact, and covers the packets that still wait in the sequencer. |

500 more plans then showed three further kinds, one plan each.

| Failure | Cause | Fix |
|---|---|---|
| 8 packets out of order, at the supported 30 ms | A route flapped for 80 ms, and the flow then paused. The sequencer dropped the forwarder's oldest packets as overtaken, and still took the rest for a later route. | An overtaken packet proves the return, so its successors are dropped too. |
| 2 packets out of order | The same, for the packets that a new connection drops. | The same |
| 262 packets outside the listed outages | With eight outages waiting for the ledger, a ninth extended only the end of the last. | It also extends the start. |

Of 700 plans with 30 ms and short route losses, five reordered up to five packets. A holder's routes returned during its handover and took the flows back for 7 to 60 ms, which the
successor cannot order with clocks that are known to 15 ms. A holder that hands over for lack of a core path now announces nothing until the commit.

Two plans reordered one packet after three route changes within 60 ms, which the guarantees exclude. `SlowLinkTest` fails before the first two fixes.
Whether the real runs' 3 and 13 reordered packets had one of these causes is inferred: the second run's log has the aborted handovers and takeovers.

**Result** on an idle machine, 8 CPUs, three alternating runs. With the window's fix, all bytes arrive and the longest stalls are 43, 375 and 40 ms. Before, one of three runs collapsed.
The check still fails on its limit of 48 refused joins: 554, 2,232 and 731 were refused, against 5,208, 3,223 and 874.

**The refusals** have two causes. A join needs up to six round trips between the groups, and the timeout cannot exceed 290 ms, because the channel may be geostationary. And after 150 ms the site
repeats its request from a new port, as urgent, so another server refuses it after 10 ms while the first is still served. Hiding such refusals in the agent would only change the count.
