# A worker at its limit

Measured on real processes on a machine that was building at the same time, one run each, so only the large differences count. The
scenario is `dense_server_pause.toml`: 5,000 light sites on three servers that share one CPU. The shortened form dials in 15 s,
pauses all servers for 2 s and lasts 32 s.

## Problem

After a pause of 1 s the group did not recover: 260 stalls of up to 9.3 s, 33% of the upstream bytes lost, and 90,770 channel moves. The
shortened form collapsed with no pause at all, from its dials alone: 70% delivered downstream and 33% upstream.

A worker read 256 datagrams and then polled every due bundle. Near the limit the receipts waited in the socket. Both ends timed out,
repaired and probed, and each probe was read and answered by itself, which kept the socket full.

## Steps

| Change | Result in the shortened form |
|---|---|
| Empty the sockets between groups of 256 bundles, and read the trunks only when no bundle waits | No violation. Normal 3 s after the pause, of which 1 s is the lab's router. 96.0% upstream, with 19,513 packets given up as `passed`, and 47,950 moves. |
| Also: only reported losses give up a packet, and a direct answer ends a search's port changes and relay requests. Not measured apart. | 99.8% upstream, 56 `passed`, 34,402 moves, and 26,544 relayed datagrams instead of 65,667 |

The first change works because a bundle waits in the queue only once. The longer the queue, the more packets and probes one poll
answers, so the cost per packet falls with the load instead of rising.

## Wrong guesses

- The first bound on the loop was eight polls. During a storm of probes each read took its whole budget, so a trunk could wait for
  250 ms. Gateways then took their trunks for late and handed their shards back and forth, which ended every term seven times. The
  bound is now 8 ms.
- Ending a search first reset each channel's probing. A failed channel then lost its 200 ms of grace, the satellite took the
  head of the queue, and a call had a gap of 380 ms. Now only the port search restarts.
- A smaller budget of probes per site was planned. It was not needed, and it would slow the search that the 3 s limit depends on.

## Memory that a site can hold

Sites that sent fragments and never completed them each pinned 64 MiB. Accounts that fill up one after another halve what is left, so 24
of them left nothing.

| Option | Verdict |
|---|---|
| Discard stored data after a timeout | Rejected: the agent believes that confirmed payloads are there, so an honest site would lose them after an outage. |
| Charge by the bytes received | Rejected: full-size payloads pin the same memory in 5 s at 100 Mbit/s. |
| Guarantee each account a share, and end the term of a site that holds more for 8 s without progress | Chosen. A new term loses nothing upstream, and the site then competes under the current limit. |

## Upstream loss after a pause

`dense_server_pause.toml` still lost 997 upstream packets as `gap_timeout` and 460 as `passed` on an idle machine. The lab's router
follows the servers' health 1 s late, so the pause is followed by 1.05 s without a route. The servers read what their sockets had kept,
found gaps, and then timed them out while no site could reach them. One run each, of a shortened form on a busy machine:

| Change | `gap_timeout` | `passed` |
|---|---|---|
| The timeout starts again when data returns, and a sender gives up after five losses instead of two | 596 | 0 |
| Also: 2 s instead of 1 s at a server, which covers two repairs on a satellite | 122, 29 | 0 |
| Also: the timeout starts again when an earlier packet is delivered | 0 | 0 |

The wrong guess was that the outage explained everything. A trace of the last 29 packets showed that they waited at their site for
2.5 s behind other repairs.

The same rule lost packets after an owner's failure. In simulated seed 20055542 the new owner skipped three packets of the resent
backlog 66 ms before their repairs arrived, although it had delivered earlier ones all the time. The price is that the call behind them,
on a channel slowed to 12%, now pauses for 3.2 s.

## Slow uploads after a stall

After a 2 s stall, 20 to 40 of the 5,000 sites still pause for over 200 ms at a time, for 5 s or longer. A trace showed channel capacities of
0.06 Mbit/s. A receipt states when the worker read a datagram, so the site takes the server's queue for its channel's. Ignoring the queue that a
light load finds changed nothing, and would keep a thin line from ever being measured. The [fix](bugs/bonding/server_pause_leaves_uploads_slow.md) carries the kernel's arrival time through
the ring and the tunnel into the receipt.
