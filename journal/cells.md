# Cells

## Problem

Every worker had a trunk to every gateway thread, and every gateway thread a link to every server. At the peak that was 1,728 trunks, all
busy, with 0.069 writes per packet. 24 servers cost 28 to 37% more per packet than 6, and 200 servers with 60 gateways would have had 360,000 connections.

## Which servers form a cell

A trunk of 200 Mbit/s already fills a message between two wake-ups, so a cell of under four servers gains nothing at the peak, and
concentrates a failure.

| Option | Verdict |
|---|---|
| About eight servers for each gateway | Not built. A takeover moves a shard to another cell, and standbys are spread over all gateways, so the idle trunks would stay. |
| One server for each shard, as a bonus in the auction | A review's experiment. The bonus is a share of `max_bundles`, so a lightly loaded group has no bound on its imbalance. |
| Subgroups with their own gateways and witnesses | Not built. A rack's loss would fall on one subgroup. |
| Servers on a ring, and shards by the index of their gateway thread | Chosen. A shard has the same thread index at every gateway, so holder, standby and any successor need the same servers. |

A *column* is the shards of one thread index. With 24 servers and six threads it is one cell, and no takeover changes it. A column of eight or more
servers is divided by holder. Evicted servers keep their positions: without them, one eviction would shift an eighth of all bundles.

**Balance.** A cell counts while its server has at most 5% more than its share. The rest goes to the nearest server with room, because one
bundle anywhere else makes another trunk busy. A bundle returns at the rate of a refill, while its owner has 97% of its share and the cell's server at most
103%. A refill stops at 95%, so the two cannot undo each other. A few strays stay for good.

**Price.** An owner was mostly the ingress server of the fastest channel. Now about 85% of the sites' datagrams are tunnelled instead of
44% (estimated from the review's experiment); [tunnel_batches.md](tunnel_batches.md) makes that cheaper. A site could try source ports until one reaches its owner. That is not built.

## Trunks and witnesses on demand

Four things relied on the mesh.

| Use | Now |
|---|---|
| A bid lists the shards that the server reaches. | A server without a trunk may win if another bid shows that the shard is served. It connects during the commit. |
| Holder and standby compare their counts of working trunks. | Only those of a column's eight *monitors* count. With each thread's own owners, two crashed servers would have moved a shard. |
| An owner reports a stall if a peer's trunk works. | It asks the monitors. |
| A server without the ledger asks all threads for a shard's holder. | It connects to the column's threads only then. |

A column has 24 witnesses, with each zone's share. A hash would have been simpler, but in 8% of the columns one of two equal zones would have had at most a
third of the votes. Groups of up to 8 servers keep the mesh, and those of up to 24 their exact quorums.

**Not flat.** A monitor or a witness has one connection per gateway. Samples for each gateway would avoid that, but a third gateway
could then not see that holder and standby have failed, and the counts of trunks would not be comparable.

## Wrong guesses

- **"Bundle identifiers are independent of shards."** Subscribers are dealt out in turn, so a cell had only even or only odd ones, and one of two
  workers got them all. No simulation noticed. The first real run did: its busiest worker needed 1.4 CPUs. `get_steered_index()` now rotates blocks of 64.
- **"A refill works at any size."** With over 32 servers, a round seldom had the auctioneer's own bid, which the plan needs.
- **"The product is silent after a power cut."** Joins had no answer for 14 s on real processes, and a refusal in the simulator. The lab's router used only ready servers.

## Results

All runs were on a 32-vCPU machine with a load average of about 100, one run each, so they show directions and not exact gains.

**The peak**, real processes on 3 CPUs with a dilation of 40, CPU clocks over 1 s, and no verdict of the checker:

| Version | Gateways' CPUs | Servers' CPUs | TCP segments per second at gateways | A gateway's connections |
|---|---|---|---|---|
| Mesh | 25.6 | 41.0 | 1,280,000 | 475 |
| Cells, with one busy worker per server | 18.9 | 36.4 | 501,000 | 259 |
| Cells, with both workers. The generator was late, and the sites were still dialing. | 20.6 | 52.8 | 721,000 | 312 |

The second row has half of the busy trunks that it should have, and the third includes the joins. **The gain of cells alone is therefore not established for
the servers**, and is about a fifth for the gateways. To measure it, let `ServerPosition::has_several_cells()` return false in one of two builds.

**Growth**, `bench/growth.py --time-dilation 4`, real processes with one worker and two gateway threads. A twentieth of the servers and a gateway then crash.

| Servers, gateways | CPUs of the run | A server's connections: mean, most | Its % of a CPU | A gateway's connections | Its % of a CPU | Longest stall |
|---|---|---|---|---|---|---|
| 24, 3 | 3 | 14, 14 | 4.7, 5.2 | 172, 173 | 45.6, 46.7 | 775 ms |
| 200, 25 | 6 | 17, 37 | 4.2, 7.0 | 119, 155 | 30.8, 33.5 | 1,488 ms |

The mesh would have given a server 100 connections and a gateway 800. A gateway's idle cost is high, and follows its shards: each has its own link to its standby, and
every iteration polls all of them. Omitting the polls of shards without a role was tried and not kept: its gain was not measured, and it shifted the one lost
packet that `ZoneTest.StandbyIsInAnotherZoneAndTheOwnerInTheHolders` cannot bear. That plan has a refusal in 3 of 70 seeds, with or without it.

**400,000 sites**, `lab/scenarios/growth_rack.toml`, simulated with that patch. Ten servers and a gateway crash, with the ledger limited to 15,000 keys a second. All 20,313 orphans
resume, the longest stall is 1.85 s, and the servers end with 2,032 to 2,156 bundles. It took 29 CPU-minutes and 16 GB.

**Between zones**, 24 servers in three zones 30 ms apart with 0.1% loss, 2,400 sites and 1.1 Gbit/s, real processes with a dilation of 6: 9.7% of the bytes cross.
The earlier 27% probably came from heartbeats at a tenth of that load. 2.6% of the joins were first refused, against 0.3% in the simulator. The cause is not traced.

**The review's checks**, real time on 6 CPUs, where they ask for 8:

| Result | Scenarios |
|---|---|
| Holds | `rack_half`, `noisy_host`, `zones_lossy_link`, `zones_reroute` |
| Holds in the simulator | `power_cut_staggered`, whose real run showed the lab's fault above, `power_cut_missing_hosts`, `rack_third`, `two_gateways_one_server`, `noisy_server`, `noisy_gateway` |
| Not run | `zone_cut_third` |
| No result | `zones_steady`: the CPUs did not suffice, and the group collapsed with and without cells. |
| Fails | `zone_cut_half`: every site resumed in 2.6 s, but the checker found `early_skip`, `overcounted_loss` and 52 packets of `uncounted_loss`. It is not told of that cut. The same cut of declared zones passes in the simulator. |
