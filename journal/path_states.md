# One probed state for each router and family

Supersedes the outage list of [confirmation_by_probe.md](confirmation_by_probe.md), and these entries of `bugs/`:
`idle_gateway_hides_path_failure`, `retired_first_pool_stops_group`, `handover_loses_probes`, `listed_outage_too_short`,
`link_failure_in_handover_lists_no_outage`, and those on acknowledged packets behind a reverse path check.

## Problem

A thread probed one IPv4 address, with one flow, and only while it had a role. Everything else was predicted. On real processes at 0.3.0:

| Fault | Result |
|---|---|
| The holder's Ethernet address changes, or the routers reject IPv6 routes | All downstream IPv6 is lost, and `status` is healthy. |
| One of two members of a link aggregate is dead | 6,528 packets count as delivered, and 2,040 arrive. |
| A router keeps a dead holder's route for 60 s | The outage is listed as 3.6 s, and the shard as served. |
| The tunnel of a gateway without a role fails | It is `ready`. |

## What a gateway without a role probes

| Option | Verdict |
|---|---|
| A permanent announced address for each gateway | It would test BGP too, and need no other target. But a pool has three spare addresses per shard, and gateways are idle exactly when there are few shards. |
| Keep one standby role as a trial | The old design. One shard had a useless standby, and a gateway that was never a standby was never tested. |
| The host's address on the link, from the same address | It passes every filter, and says nothing about a reverse path check. |
| The host's address on the link, from a pool's address | Chosen. The routers' filter needs one rule. |

The chosen probe turned out to be the best confirmation of upstream packets as well. It meets the same source check as a subscriber's packet, and
returns whatever a late router believes about the holder. That removed the wait of 2.15 s for a standby's earlier withdrawal. A TUN port has
no such address, and an old filter drops the probe, so probes to announced addresses remain as the fallback. A link that has never returned
a probe is `unknown`, not `down`. Otherwise a gateway behind an old filter would never get its first role.

BGP can be tested only with a role. A gateway whose routes failed therefore tries again after 10 s.

## Link aggregates

| Option | Verdict |
|---|---|
| Vary the port of every probe, and judge the loss ratio | Not built. Four separate losses in 3.2 s would find 1 dead member of 16, but 1% of random loss has them 4% of the time (computed). The path's packets would then go unbilled. |
| Vary the source address too | Not built. A provider that blocks 2% of its subscribers at the router would look like a dead member, and an ICMP error would show a subscriber the token. |
| Keep a flow that works, test one new port per round, and repeat each until it returns | Chosen. Three ports with six losses each are a fault. 10% of random loss raised none in 120 s of simulated time. |
| Also vary the destination within a held block | Added, because a hash of both addresses is the default of many switches, and ports alone never found its dead member. A silent destination counts only if another source reaches it, which a filter prevents. |

A hash of one address remains: each probe with that address is dropped, exactly as by a filter for it, so the gateway's inputs are the same in both cases.
A linear hash of both can also hide a member, if it sends all three spare sources of a destination to it. The usual exclusive or never does, because two of them differ in the last bit.
Only a holder can vary destinations, so a gateway that has handed over for such a fault stays degraded for 60 s, and then loses packets again for one detection.

The sweep first went to any announced address. A restarted gateway then never got its shards back: the new holder still announced the standby's address with
the same rank, and the routers divided the ports between the two. The sweep goes to the link address, or to a held block.

Detection takes about 0.3 to 0.5 s with two members (simulated). What is lost until then counts as delivered, as a drop inside the core does. The first version
listed the outage from the detection, and the simulator found uncounted downstream packets before it. It now starts 3 s earlier.

If no better path exists, the packets are still written and count as `unconfirmed`. Stopping would turn half an outage into a whole one.

## Who is fit

The first version kept the rule that a gateway without IPv6 is unfit. With IPv6 probes, a core without IPv6 makes all gateways unfit, and the shards
never spread. Qualities are therefore compared: a shard moves only to a better path. A second version let a degraded gateway wait 1 s at a
vacancy. It displaced the standby and missed the vacancy, so it changed its role 92 times in 10 s.

A router that keeps its BGP session and drops everything at first moved no shard, and the simulator showed its flows stalled for the whole 4.5 s. It now degrades the path after 550 ms, when BFD would have ended the session of a dead link.

A holder that gets its probes only through a forwarding gateway is `degraded`, not down. Its handover is then planned, and ends no term.

## Outages

The old list inferred an outage of a handover from a route delay of over 175 ms, and from the probes of the previous holder's other shards. The alternative
was a record in which a forwarding gateway reports its link's gaps. That cannot show that the router sends to that gateway, and not to a dead one.
So a gateway forwards the holder's probes like packets, and an outage is simply a gap in a shard's probes. It has no timeout. A router without a session keeps it open too, because nothing shows where that router sends the packets.

That alone failed `link_failure_in_handover_lists_no_outage` with 1 to 3 packets: the previous holder's link failed, and the route changed before the next probe.
I guessed that this always follows a forwarded probe, and withheld each until two more of the forwarder's own rounds had returned. The script still failed, because
the link can also fail just before the handover. So the forwarder's report of its link's failure is needed as well, and the withholding was dropped.

Probing every shard in every round would take 160 probes a second for each shard with two routers. A shard whose route is proved is probed every 200 ms,
and the path's full-size probe covers the rounds between. Those probes have 80 bytes.

## Cost

With two routers and both families, a holder's thread writes 18 probes per round, and half a probe per held shard (computed). It wrote 2. Link probes at first took only every fourth round, which
missed a forwarder's link failure of under 100 ms. A batch with
both families is followed by two probes.

## Evidence

`PathModelTest` passed 5,000 seeds with two faults each. On real processes, the changed Ethernet address stalls IPv6 for 0.4 s, and the stale route is listed for its whole 7.3 s.
