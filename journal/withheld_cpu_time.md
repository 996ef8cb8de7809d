# Tests that fail by chance (partly open)

Up to 17 fault scripts have failed while the hypervisor took 20 to 60% of the CPU time, and two CI runs failed on one script each.

## Causes in the product

- [A stopping gateway waited 10 s](bugs/shard_roles/stopped_gateway_waits_for_its_timeout.md) for its deadline.
- [A late receipt stalled a geostationary channel](bugs/bonding/late_receipt_stalls_long_path.md) for a round trip.
- [A wait for the RTNL lock evicted a draining server](bugs/ownership/rtnl_wait_evicts_draining_server.md). All tests share that lock.
- Short pauses of the gateways reordered flows, which [flow_history.md](flow_history.md) has fixed.
- `status` could miss [a lossy published port](lossy_published_port.md#the-remaining-misses). That is now half as frequent.

Test hosts also shared `/dev/shm`, where the semaphores of `faketime` collided. Each now has its own.

## The suite on too few CPUs

The fault scripts ran twice on 7 CPUs of a busy machine, with three tests per CPU where CI has one. Unit or end-to-end tests shared those CPUs for part of each run.
9 of 246 and 5 of 248 scripts failed, none with a reordered packet. The five passed when they were repeated without that further load. 116 runs of `etcd` and `end_to_end`
tests passed under the same load. About a third of those tests did not run.

| What the logs of the failures show | Effect |
|---|---|
| A BFD session ends after 200 ms, or a server is evicted after 250 ms | A drain loses packets, or a standby moves. |
| A starved gateway drains itself for 30 s or more, or the ledger loses its leader | A set-up waits in vain for the placement of the shards. |
| No fault, only lateness | `reboot_stalls_traffic` exceeds its 205 ms. |

The first two are the documented reactions to a host that pauses, so no wait in a set-up avoids them. The `PROCESSORS` weights are unchanged, because the scripts passed with
a third of their CPUs. A machine that pauses a CPU for 200 ms can still fail any script that expects no loss.

One failure concerned a counter, and is not traced: `restart_acknowledges_lost_packets` counted 96 packets as delivered that had not arrived, in a round in which the routers'
reverse path check dropped 205 packets. It did not recur.

## The narrowest margins

Real processes on a busy machine, without the periods of overload.

| Script | Runs | Result | Limit |
|---|---|---|---|
| `no_fallback_when_gateways_lose_core` | 7 | 8.0 s; up to 8.9 s under overload | 10 s |
| `move_to_lower_fabric_mtu_stalls_upstream`, with pauses of up to 90 ms on each CPU | 32 | 304 to 358 and 627 to 705 ms | 500 and 820 ms |
| `resume_is_late_after_uplink_flap` | 7 | 3.0 to 5.0 s | 8 s |
| `owner_with_udp_loss_keeps_bundles` | 102 | 287 to 952 ms | 2,000 ms |
| `reboot_stalls_traffic` | 12 | 64 to 91 ms | 205 ms |
| `withdrawn_records_prolong_outage` | 6 | 6.2 to 6.9 s | 15 s |
| `ethernet_address_change_loses_ipv6` | 6 | 0.4 s | 1 s |

The three `lossy_published_port*` scripts drop datagrams at random. From simulations, they fail in about 1 of 200 CI runs together.

The single failures of `withdrawn_records_delay_redial` and of the set-up of `suspension_skips_server_stopped_in_backup` did not recur in four runs each. Both are long scripts.
