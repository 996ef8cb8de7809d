# Only a side that can carry traffic wins a partition

Two zones that both reach the ledger break their tie by the hash of the servers' ids. The winner could be drained, or lack the core
([the bug](bugs/shard_roles/zone_without_service_wins.md)). A drain is in the ledger, so that half needed no choice.

## How a gateway learns that its router lacks the core

Its probes turn at the router, so they cannot show it.

| Option | Verdict |
|---|---|
| Any loss of the host's last default route | Rejected by reading. The route also goes when the routers' daemons crash or freeze. Their kernels then go on forwarding, and traffic survives that today. |
| A marker route from the routers | Not built. Routers that are configured by hand would lack it. |
| Probes that turn in the core | Not built. The core need not return them. |
| The default route is gone, and BIRD says afterwards that the session is up | Chosen. The router has then withdrawn the route itself. BIRD is asked only while the route is missing. |

A gateway that starts without any default route cannot tell a withdrawal from a router that never announced one, and trusts its probes.

## What each step gained

The longest stall on real processes, when the winner of the tie loses its core link and the backbone together:

| Step | Stall |
|---|---|
| Before | Until the repair |
| The gateway reports itself as unusable | 2.7 to 2.9 s |
| It takes no shard, where it only went last | 2.7 to 2.9 s, and half of the shards no longer move twice |
| The wait for the replaced holder's report counts from the servers' reports of its silence | 2.1 to 2.3 s |

I expected the second step to remove the late sites. They were waiting for the position report: the cut-off holder had made the ledger its voter, so
its last grant was the successor's commit, a second after the sites had lost it.

The random plans then found that no outage was listed for the time without the uplink (2 of 1,500 seeds). Ignoring that router's probes fixed it, and
replaced two special cases.

## What remains

The zone without the core still evicts the other one once if both links fail together. It does so after 250 ms, and BFD tells it only after 200 to 300 ms.
The evicted side returns 0.8 s later, by its unanswered challenge. Waiting for BFD before every eviction would add 200 ms to each real failure of a zone.
