# Counters under overload

**Problem.** Overloaded runs had tens of thousands of `overcounted_loss`, and some `uncounted_loss` and `early_skip`, without any fault. Most of those runs were
invalid, so either side could be wrong. I starved one part at a time, with 1,000 sites on four CPUs of a busy machine.

| Starved | At eae0d1e | Wrong | After the fix |
|---|---|---|---|
| Both gateways, 4% of one CPU for 10 s (valid run) | 68,556 `unconfirmed`, of which 58,136 were delivered; 10,420 lost; 4 `early_skip` | The product | 0, and every upstream packet arrives |
| The servers' workers, 5% of one CPU (valid run) | Exact counters | Nothing | |
| Everything on one CPU (invalid run) | 106,046 `uncounted_loss`, 1,846 `overcounted_loss` | Mostly the lab | 0 uncounted |

## The gateway

A starved holder's lease ends during its writes. The port guessed from the clock that the whole batch was in doubt. The confirming probe had the packets' deadline, so it
died even when they had all passed, which also cost the next batch. Packets that the filter had refused were skipped.

| Option | Result |
|---|---|
| A larger margin before the deadline | A stall can have any length. |
| Count refused packets as `core_port` | Exact, but loses them, some under 800 ms after they were numbered. |
| Hold them, and write them under the next lease (chosen) | Nothing is lost. If the shard closes instead, they stay unsettled, and the site resends them. |

`sendmmsg()` on the plain-IP port reports each drop of the filter, so its results are exact. A Geneve datagram can wait for a neighbour's address, and a TUN write reports
nothing, which is why probes had deadlines. The filter now counts its drops, and a change of that count rejects the pending probes. On those two ports a batch whose deadline
passes *during* the system call is therefore still `unconfirmed`.

My first test stopped the gateways for 40 ms at a time, and passed at eae0d1e: the leases never ended. Stops of 360 ms give 43,850 `unconfirmed` packets there.

## The lab

It read the counters 5 s after the traffic ended, while a late generator still had seconds of packets in flight. It now reads them until they rest, if the generator was
over 100 ms late in the drain. That left 419 `unconfirmed` packets, at sites with a session that they had never adopted. Nothing had been sent in it, and the owner now says so.

A later run on one CPU had 0 `unconfirmed`. Its generator kept up, but the servers did not, and 141 sites had no session at the end. Packets that were still queued or pending then
are `uncounted_loss` by the checker's definition, although the counters were true. That run fails its time limits anyway.
