# A congested link between the hosts

## Problem

12 servers and 6 gateways shared a link of 120 Mbit/s with a queue of 220 ms, and used 75. After a burst of 6 s they delivered an eighth of the
traffic until the limit ended. The relay's counters, by port, showed what kept the link full. All figures are Mbit/s, from real processes on five
CPUs of a busy machine, one run each.

| | Tunnels | Control | Trunks | Between gateways | Ledger and witnesses |
|---|---|---|---|---|---|
| Before the burst | 8 | 3 | 55 | 2 | 10 |
| In the collapse | 50 | 28 | 20 | 11 | 7 |
| With the fix, while the queue lasts | 15 | 4 | 70 | 10 | 13 |

The wrong guess was that reconnections and replicas were the load. TCP yields, so two thirds were datagrams: the stalled sites' probes, stall reports
and join requests, relayed replies, and the tunnels' fast probes of loss. A trunk needs five round trips to connect, and was given 600 ms.

## Options

| Option | Verdict |
|---|---|
| Agents back off | It would delay every resumption, because a site cannot tell congestion from a failed owner. Released agents would not. |
| A rate limit on each tunnel | Not built. The right rate is unknown, and it would drop the receipts of working sites. |
| Each trunk's own round trip as the signal | Not built. It includes retransmissions and the gateway's work, so a lossy link would turn off its own detection. |
| The heartbeats' round trip, and a share of the search traffic that halves while it is high (chosen) | Normal 10 s after the burst, with 1,241 needless moves. |
| Also: no stall reports while the peers are congested too (chosen) | Normal 12 s after the burst, with 63 moves. |

The signal is the second highest of the peers' lowest round trips in 250 ms, so neither a pause nor one slow peer raises it.

## What is not achieved

- The backlog of the burst takes about 10 s to cross the link, and sites stall for up to 13 s.
- A holder's lease needs a round trip under about 200 ms. It cannot follow a longer one, because a takeover waits for it. Standbys are still replaced meanwhile.
- A round trip near 50 ms keeps the tunnels' fast probes on, at 0.7 Mbit/s per server.
