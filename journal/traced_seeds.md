# What remains of the 50,000 seeds from 130000000

**Found by.** The simulator. 383 seeds failed at cf6f41e. A script removed each fault of a plan that its failure did not need. The
reduced plans were sorted by their faults, and the examples below were read in their logs unless the table says otherwise. The first
examples of each row are in `tests/simulator/failed_seeds.toml`. "Not tried" means that a fix may exist.

| Run | Seeds that fail | `early_skip` | `overcounted_loss` | `uncounted_loss` | `resume_time` | `join_time` |
|---|---|---|---|---|---|---|
| The 383 at cf6f41e | 383 | 10 | 55 | 120 | 105 | 100 |
| The 383 at 5c63442 | 304 | 5 | 14 | 96 | 92 | 99 |
| The first 27,000 at cf6f41e | 202 | 5 | 31 | 53 | 55 | 62 |
| The first 27,000 at 16f069e with the fixes of 72854a1 | 166 | 2 | 8 | 45 | 50 | 63 |

Four of the 166 are new and not traced: 130009546, 130015608, 130020615 and 130025020. They also fail in a later build without 72854a1.
The other seeds of the range were not run again.

## Early skips

None of the ten reduced plans has a rate plan. The checker is unchanged, and still does not know the plans.
[host_pause_loses_upstream.md](bugs/shard_roles/host_pause_loses_upstream.md) has the causes and fixes of 130029575, 130003372 and 130036042.

## Counters

| Examples | Cause | Why it remains |
|---|---|---|
| 130000723, 130035569 | The core's link or route fails between two probes, or during a pause of the gateway. This is over 80 of the seeds. | The modelled gateway receives the same input as in a run without those packets. More probes only shorten the interval. |
| 130027256, 130003983 | By their plans: the holder crashes, and owners fail before the site's next report. | See [counts_of_other_gateways_added_twice.md](bugs/counters/counts_of_other_gateways_added_twice.md). |

[forwarded_packets_counted_twice.md](bugs/counters/forwarded_packets_counted_twice.md) and
[replaced_holder_miscounts_packets.md](bugs/counters/replaced_holder_miscounts_packets.md) have the fixes of six further seeds.

## Time limits

26 seeds had a miss over 4 s. Commit 8099b31 fixed 130019132, 130024944 and 130035325, and the first six rows have the others.

| Examples | Cause | Why it remains |
|---|---|---|
| 130013455 (also the silent refusal), 130006105, 130003655, 130010197, 130010864, 130012397, 130012968, 130013863, 130032773, 130036398, 130036623, 130048258 | The holder fails together with its standby or with servers. No gateway takes over until enough voters are back. | The unreachable voters could still grant a lease. |
| 130044754, 130016694, 130031295 | The holder has lost its voters or its process, and the ledger has no quorum for most of the time. | It must not write, and no other gateway can commit. |
| 130002587, 130018913, 130016696, 130002982 | Holder and standby both run, and each lacks the servers or the core. The third gateway gets no role. | Not tried: a holder without a lease would have to give up its route although its standby votes for it. |
| 130006492 | The holder loses its core path while the other gateways drain, so it has no working standby. | Not traced after 8099b31. |
| 130033449, 130038936 | A filter blocks a port or large packets, so no standby can connect, or the servers evict each other. | Not tried. |
| 130003552, 130020020 | The site's channels slow down to 15 to 40 kbit/s, and a call waits behind other packets. | Not tried. One packet of 1,500 bytes takes up to 0.8 s there. |
| 130024561 | The holder is cut off in the first 2 s of the group. | See [late_seeds.md](late_seeds.md). Not tried. |
| 130014569 | A geostationary site has no session when the ledger returns. | The same |
| 130015047, 130024617 | By their plans: a join is late while most servers have failed. 85 of the 100 late joins have at most four servers. | Not traced. |

The reduced plan of 130010864 showed another cause: a successor was cut off after its commit, and kept its preferred route. The fix for
[short_holder_pause_reorders_downstream.md](bugs/shard_roles/short_holder_pause_reorders_downstream.md) ended that
(`CutOffSuccessorTest.LeavesTheRouteToItsOwnSuccessor`).

## Seeds that the changes after cf6f41e made worse

60002995, 80000780, 96004072 and 96005122 passed at cf6f41e, and now miss a time limit. In 80000780 a takeover waits for voters after
its successor's pause. The others are not traced. 95002480 gained `overcounted_loss`, and the bounds of 95006573, 96004038 and 130002587
rose. Three known failures now pass.
