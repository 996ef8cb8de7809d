# Two points of presence

## Problem

A plan with two subnets did not start: every host had a session with every router, and the routers needed one Ethernet network. With zones
30 ms apart, 80% of the bytes crossed between them and 3,625 joins of 4,800 were first refused (measured on real processes by a model that
wrote none of the code).

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Sessions between the routers of two zones | Direct, on a backbone that the plan names | Multihop sessions. The hops between would need the subscribers' routes, and BIRD and FRR each a table for the next hops. |
| How the core leaves a zone that has lost | It learns the group's routes by BGP, with a longer path through the other zone | Static routes, as with one zone. A zone that is cut off keeps its uplink, and would attract half of the traffic. |
| The owner's zone | The holder's, unless its servers are busy | Ignoring the load. A zone with few servers would overload while the other idles. |
| The reserve | The largest zone | A zone that has all servers, for which no reserve helps |
| The join's timeout | 100 ms and six round trips to the farthest monitored member, up to 290 ms | A setting |

Owner and holder now fail together with their zone, so such bundles lose their upstream packets in flight, as `unconfirmed`.

## Results

`zone_failure_stalls_sites`, real processes on three CPUs of a busy machine, with BIRD and BFD and no delay between the zones, one run each:

| Fault | Longest stall |
|---|---|
| A zone loses power | 1.5 s |
| It is cut off, and keeps its link to the core | 1.0 s |
| Only the backbone fails | 2.1 s |

Simulated, with three zones 30 ms apart and 0.1% loss, 1,200 sites and 110 Mbit/s: none of 4,800 joins is refused. The IP bytes between the zones are 27% of
the delivered ones, against a goal of 20%. Heartbeats and acknowledgements probably weigh more at that low load; the full load was not run.
