# A zone loses power under 40,000 sites

## The question for separate hosts

On one machine, in time that is dilated 4 times, 20,000 orphans resume within 1.9 s. That hides three things. etcd runs 4 times as fast there,
and its disks are in memory. The kernel's TCP is not dilated. And the machine's default is BBR, where Debian's is CUBIC, which carries about 2 MB/s at 30 ms and 0.1% of loss:
the orphans' transactions are about 13 MB, and each must reach the member at the third site.

**Do 20,000 orphans resume in 3 s when a zone really loses power, and the ledger waits for `fsync` across a slow link?**

The fewest hosts that answer it are one for each server, gateway and ledger member, because a host's tunnel carries too few packets for two servers, and 24 for the sites.

## Method

59 virtual machines of 4 cores, in real time, with the daemons of about 9e83c46a built with `-O3`: 24 servers, 4 Geneve gateways, and ledger members in zones of 2, 2 and 1. Each pair of zones
was 30 ms apart with 0.1% of loss. The members' disks were limited to 2,000 operations a second, which is about 5 ms for an `fsync` (computed). The scenario is `many_hosts_storm.toml` with `[zones]`, 32 shards, `max_bundles = 3600`,
5% of interactive sites and no faults of sites. The sites dialed the servers' own addresses. The zone was first cut off silently, and lost power 1 s later. Times count from the start of the cut,
which took 0.3 to 0.5 s to reach all hosts, so they are too long by up to that. The hypervisor withheld 15 to 28% of the hosts' time in the last run. It took 42 core-hours.

## Answer

**With CUBIC, no. With BBR, 99% do and the last are at the limit.** No run was valid, so these figures explain and prove no promise.

| Run | Default of the hosts | Evictions | Commits of the orphans | The sites |
|---|---|---|---|---|
| 1 | BBR | 0.43 to 0.99 s | 0.5 to 2.5 s, at up to 17,000 a second | No report: 7 site processes ran out of descriptors in their search. |
| 2 | CUBIC | 0.67 to 0.97 s | 1.0 to **5.2 s**, at 4,700 a second | No report, likewise |
| 3 | BBR | 0.56 to 1.26 s | 0.5 to 2.6 s, and 200 more at 3.0 s | Terms: median 2.07 s, p99 2.80 s, last 3.29 s. 49 directions of 2,000 sites with calls stalled for over 3 s, the longest for 3.7 s. |

The limit is 1.7 s: the silence timeout, 20,000 keys at 15,000 a second, and a round trip. In run 3, half, 90% and all of the servers had started their last term after 2.87, 2.97 and 3.29 s.
Until the 90%, workers computed for 25% of the time, were queued for 19% and slept for 56%; the ledger's hosts were 34% busy, and their disks 29%. The median orphan waited 0.62 s for the eviction, 0.85 s
for its commit and 0.29 s for its site to find the new owner. The slowest 1% waited 1.2 s for each of the last two.

Run 3 also had late joins, 739 early skips and 726 uncounted packets. The examples of the last two are from times without a declared fault, and the gateways' sockets dropped 339 packets, which makes a run invalid.
They were not traced.

## What changed, and what is open

- `init` makes BBR the default of every host in a zone. etcd has no setting for it.
- A site host keeps at most three retired ports for each channel. A search had used up to twelve.
- **Open: standbys change too often on such hosts.** In the 30 to 40 s before the fault, each gateway removed 3 to 19 standbys for 200 ms of silence, and a gateway of its own zone can then take the place for 3 s.
  In run 2, six shards therefore had no standby in the other zone, and were served only after 3.4 s. On one machine no standby changed, so the hosts' stalls are the likely trigger.
- **Open: the evictions of a whole zone spread over 0.5 s,** and the first commits are slow while the new coordinators read their partitions.

## The uncounted packets on one machine

Two of six runs of `zone_crash` had 1,691 and 804 uncounted packets, one for each of a few percent of the sites. Those were the two runs from which the hypervisor withheld the most time.

| Guess | Test |
|---|---|
| A successor drops packets after a stall | Pauses of the surviving gateways: no uncounted packet |
| The lab applies the fault slowly | Pauses of the whole lab: none |
| One generator thread sends with the routes from before its stall | Stopping one thread for 250 ms across the route change: 496 and 785 uncounted packets, all offered as it resumed. |

That was a defect of the lab: the generator read the core's routes before it slept. It now reads them with the first packet of a batch. But it did not explain why three of the five named sites were the same with two seeds.

With the packets' times in the checker's message, 2 of about 12 small runs on crowded CPUs showed a second cause, in the product. Some shards lost 30 to 40 ms of packets during the takeover, and
the gateways' `unknown_destination_packets` matched: 89 against 81. A gateway that had been a shard's standby at the group's start still counted as having its replica. When the real standby was slow,
it tried a takeover too, announced the shard meanwhile, and knew none of the subscribers that were added since. The simulator adds all subscribers before the start, so no seed could show it.

A gateway that acquires a shard without a current replica now keeps a route that it has, and adds none before it has read the addresses. Which of the two causes the six large runs had is not recorded.
