# One write per tunnel

## Problem

With cells, an owner is seldom the ingress server, and 85% of the sites' datagrams cross a tunnel instead of 44%. A worker at the peak has 23 tunnels with about 700
records per second each. A write costs about 4 us at the sender, and each of its datagrams 3.3 us at the receiver (real processes, two servers; the method is in
[batch_level.md](batch_level.md)).

[The hold](write_coalescing.md) seldom applied. The numbers here are writes per second and tunnel, **calculated** from those rates.

| Cause | Writes | Change |
|---|---|---|
| A tunnel with half a datagram was written at once, and so was each full datagram. | 300 | Full datagrams wait too, up to eight, and leave as one GSO batch. |
| The query for the largest size and its answer each took a write. | 80 | They start the batch's last datagram, which is kept small enough for any path. |
| Writes at their deadline took no token, so the whole budget came on top of them. | 45 | They borrow one. Trunks and gateways use the same rule. |
| All together | 425 to 150 | |

No step was timed alone: a slice with 23 tunnels at their real rates needs the whole machine.

## GRO with several workers

The receiver had GRO off, because a network card merges a flow's datagrams for different workers, and the kernel steers the batch by its first one.

| Option | Verdict |
|---|---|
| A port for each worker | It changes the firewall rules. |
| A hop limit for each worker, which GRO compares | UDP's GRO ignored that comparison until a fix of 2024, as far as I recall. An older kernel would drop datagrams silently. |
| The worker sends a foreign datagram to its own address again | Chosen. It is right on any kernel, and a sender keeps the workers' datagrams in separate batches. |

The lab's links merge nothing, so the share of mixed batches on a real card is unknown.

## Not built

A bit in the clear header with which an agent allows a hold of 16 ms would save about 2% of a worker (calculated). Calls and keepalives would still cause most writes.
