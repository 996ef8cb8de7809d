# A successor's route outranks its predecessor's

It supersedes the tie-break by host id and the MED between routers in `routers_from_the_plan.md`.

## Problem

A dead holder and its successor announced equal routes, and the routers preferred the lower host id. Without BFD, the dead gateway's route
could win for BIRD's default hold time of 240 s. One run lost all 6,012 packets of its 60 s, while `status` said that every shard was served.
Many routers cannot run BFD at 50 ms, and nothing reported that.

## Choice

The gateway turns the shard's takeover number into the metric of its kernel route, and BIRD sends that as the MED. The routers change no
MED, so the files lose two rules. With no BFD and a hold time of 240 s, a host's power loss costs 0.5 s of downstream packets in each family, with
BIRD and with FRR as the routers (`slow_bfd_prolongs_takeover`, real processes beside builds, one run each).

| Option | Verdict |
|---|---|
| A shorter hold time alone | Its minimum is 3 s. The default is 9 s, because servers' routes and the hosts' default routes still depend on it without BFD. |
| The MED alone, also for a standby | A router that resets the MED would send a shard to its standby, and a second tier never sees the MED. The standby keeps its longer AS path. |
| The hold time in the routers' sessions with the hosts too | BIRD restarts a session whose hold time changes, so the upgrade would interrupt each router. The shorter value of both ends applies anyway. |
| Authenticated BFD | FRR 8.4 has none, so the password is only BGP's. |

Two routers pass a packet back and forth whenever the best route gets worse at both at once, until each has withdrawn it from the other. A
better route causes no such loop. So a previous holder keeps its route until its successor's has won.

A router that overrides the MED still prefers the previous holder, whose withdrawal then makes the best route worse. With FRR and a MED
for each host, as the former manual asked, six drains and undrains lost 12 to 18 packets in each of three runs.

| Option | Verdict |
|---|---|
| Announce the route with `NO_ADVERTISE` for 400 ms before its withdrawal | Chosen: no packet lost. The routers withdraw their copies from each other while each still has its own. Where the MED is kept, the route has lost by then, and nothing changes. |
| Set that community from the handover on | Not built. Until the successor's route arrives, a router without sessions of its own would have no route. |
| Withdraw from one router after another | Not built. It needs kernel tables for each router. |
| Let the successor win by its AS path | It must return to the common length later, which is the same loop. |

## The sessions' state

Each server and gateway asks BIRD's control socket twice a second, on a thread of its own, and `status` compares the BFD interval with the
plan's. The units are in the group `bird` for that. It lets them control BIRD, which adds little to `CAP_NET_ADMIN`; the other services
do not get it. A host without the socket's directory runs another routing daemon, and reports nothing.

## FRR

`init` writes the same policy for FRR 8.4. The first file passed every test but two: FRR keeps a kernel default route whose link has no
carrier, and goes on announcing it. All upstream packets of that router were lost and counted as delivered, 11,283 in 75 s.

| Option | Verdict |
|---|---|
| Require a default route that FRR owns | Not built. FRR would still drop packets until it has installed the other router's route. |
| A kernel route with a higher metric, added at boot | Not built. It needs the device's name or its address, and vanishes with the link. |
| A static route in table 253, which the kernel searches after the main table | Chosen. Of 17 carrier losses beside builds, three lost packets, for up to 55 ms. The daemon takes no part, so that is probably the kernel's wait for the RTNL lock. IPv6 needs a rule for that table, which a drop-in of the service adds. |

With three or more FRR routers, that route leads only to the next one. FRR cannot set a route's MTU, or direct a route into a Geneve device.
