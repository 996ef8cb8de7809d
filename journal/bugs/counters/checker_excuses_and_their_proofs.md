# Four of the checker's excuses did not match their proofs

**Too wide: unbilled bytes.** Any fault of any server beside any gateway's excused a site that had ever lost power. The [proof](../../counter_rows.md#what-cannot-be-known) needs the end of the bundle's own owner, a holder
that cannot keep its counts, and a loss of power before the next owner has the site's totals. `OwnerHistory::may_lose_counts()` now asks for all three. Its first version missed that a rolling restart ends a process too (seed 643).

**Too narrow: a queue behind a failed owner and holder** (seeds 761001570 and 901002196). The holder's last packets are in no copy, which is a stated boundary, and the checker excused those of them that were missing. But the fair queue lets such a packet
overtake an older one and reach the site. Survivors have only counts, so "the new packet arrived and the old one was lost" gives them the same input as "the old one arrived and there was no new one". The product already starts the listed outage 4 s earlier
for this. The checker now excuses one older missing packet in that outage for each such delivery. A review found my first version wider than this proof, so it also asks for a fault of that owner, a new epoch, one outage that covers both packets, and an offer within the uncopied interval. Counting the whole queue as `unconfirmed` would be the alternative, and counts delivered packets twice.

**Too narrow: a link failure within a short pause** (seed 901015960). The holder [cannot tell](link_failure_in_pause_lists_no_outage.md) it from the pause alone, and reports every such pause in `unobserved_ms`. The checker did not read that field. It now excuses the packets that
never reached the interface, if the sum has risen by the length of the pause.

**Too narrow: a dead hash bucket just before another fault** (core seeds 1102000124 and 1102001279, earlier 840000847 and 840001683). A member's fault of less than its detection time was excused, and one that a pause, a crash or a router's
failure hides after 90 to 400 ms was not. Until the second fault the gateway has the same input in both. To cover it, every outage would have to start 3 s early, where a crash now lists 250 ms.

**Tests.** `GatewayCheck.ExcusesADeadHashBucket*`, `UsageCheckTest.AllowsUnbilledBytes*`, `GatewayCheck.ExcusesOneQueuedPacket*` and `GatewayCheck.ExcusesALinkFailureWithin*`.
