# Review of the tests and promises that changed since eae0d1e

**Reviewed by** a model that wrote none of the code, up to commit 7a8f3515. It built and ran nothing, so each statement that a test passes, or
fails at eae0d1e, comes from reading the test or from its author.

It read the changed and deleted fault scripts and fixtures, the checker, the seed gate and the plan generators, the changed gateway and simulator
tests, each changed sentence of `docs/guarantees.md`, and each removed known issue. Of the other changed unit tests it read the removed lines. About
160 unit tests lost their name, most with their mechanism. For those of the restore, RADIUS and the counters, it compared the names with those of the
replacements, and not each assertion. No script entered `long_scripts.txt`, and two scripts lost `RUN_SERIAL`.

## Open findings

| Finding | Why it matters |
|---|---|
| A token that was issued before the upgrade and used between two restores can become unused again. | Only [restore_stamps.md](restore_stamps.md) says so, and no test shows it. The guarantee "also after several restores" denies it. |
| The drain plans were eased twice after seeds dropped packets: returning flows are steady, and routes change only every 100 ms if one gateway is late. | No seed judges order and counters with bursty flows or shorter routes. `FlappingRoutes*` has no skew between the paths. |
| Six known issues have no failing test in CI. Two have none at all: a crash with the Geneve or TUN port, and a subscriber that is added after a drain. The others name only seeds: 1 in 700 `core` seeds, 761001570, 731007996 and drain seed 5005110. | CI's ranges of seeds pass without them, so nothing notices a fix or a change for the worse. |
| A holder without the ledger stops after a pause of 3 s. | The guarantees state it, but it is a new cost, and only the failure of every router was an accepted one. |
| The four `StreamFormat.KeepsTheRecordsOf*` tests were deleted without a replacement. | Store the records of stream version 4 before the release. |
| `may_lose_owner_counts` accepts faults of any server and gateway, also pauses, and was widened after seed 731000725. | The proof needs the bundle's owner to lose its memory. It applies only to sites that have lost power. |
| The gate tolerates 30 late seeds of 3,000, where eae0d1e had 5 and new ranges have about 16. | A doubling of the late share can pass. |

Since this review, the guarantees state the holder's wait and the order of a returning flow, and the known issues list the drained gateway and
seed 731007996. The token had been fixed in 20ed4949, with `MigrationTest.KeepsASitesUseOfAnUnstampedToken*`.

## Corrected findings

| Finding | Correction |
|---|---|
| The restart plans' delay fell from 13 s to 0.9 s after five seeds lost packets. A deleted test had covered 1.9 s. | The cause is fixed up to 35 s, which the guarantees state. The plans have their 13 s. |
| The first seed gate allowed wrong counters in 0.7% of the seeds. | Its author had already set that to 0. |
| A tolerated late seed had no bound, and could stall for ever. | A miss of over 10 s fails, and so does a site that never recovers. |
| A dead member of a link aggregate was never found under a hash of both addresses. | Probes vary the destination. The script has the variant `--addresses`. |
| Its detection time was 0.4 s in the guarantees, 1.5 s in the simulator and 2 s in the script. | It is 1.5 s in all three, and the guarantees say that it can recur. |
| The guarantees dropped the uncounted packets before a crash, which the checker still excused. | They are stated for a host that dies. Two cases of a process's crash are known issues. |
| The known issue of wrong counters was removed, while two new seeds had them. | Both are fixed and have stored plans. |
| No test bounded the 0.5% that a modified agent can read; the script allowed 5%. | It allows 0.5%. |
| `unconfirmed` upstream packets are not billed, and the checker excuses unbilled bytes in a run's last 3 s. Neither was stated. | Both are stated. |
| The database outage lasted 18 s instead of the 25 s of three replaced scripts. | It lasts 25 s. |
| Nobody is suspended if every account of a realm is closed, which was not stated. | It is stated. |
| A server's loss in a group of two was called a limit, and loss on the published port alone was in no document. | Both are known issues with failing tests. |
| `LinkFailsDuringTheHandoverOfTheOnlyShard` did not depend on the failed link, and replaced `CarrierLossDuringAHandoverIsListed`. | That test is back, beside `LinkFailsJustBeforeTheRouteChange`. |
| `dead_host_loses_uncounted_packets` accepted any overcount. | The `unconfirmed` count bounds it. |
| Nothing tested `SHARD_ID`, or a stored prefix outside `subscriber_prefixes`. | Each has a test. |
| The guarantees called reordered packets "late", and promised traffic without a quorum with no exception. | Both sentences are corrected. |
| Two losses were only in the journal: seed 731007996, and a subscriber that is added after a drain. | Both are known issues. |

## Proofs of new boundaries

| Case | Verdict |
|---|---|
| A flow reaches another gateway briefly and returns ([proof](peer_forwarding.md#what-remains)). | It holds up to 60 ms: equal arrival times fit opposite orders. From there to the stated 100 ms is a margin of the implementation. |
| The last packets of a host that dies ([proof](counter_rows.md#what-cannot-be-known)) | It holds. The interval of 500 ms is a choice. |
| Bytes that only a failed owner and a failed site have seen (the same entry) | It holds. |
| A hash of one address ([proof](path_states.md#link-aggregates)) | One gateway has the same inputs as with a filter, and the loss is a drop inside the core. That does not show that a standby's probes could not help. No test asserts it. |
| Every account of a realm is closed. | It holds: a failed database sends the same rejections. |
| The 0.5% of a modified agent ([entry](billed_payloads.md)) | No boundary. It is the cost of keeping an honest site's bill within 1%. |
| Unbilled `unconfirmed` upstream packets | No boundary, but a choice in the subscriber's favour. Billing them would stay within the bytes sent. |
| `rate_plan` drops are no early skip. | It holds. The owner has received those packets, and the excuse needs the counter and a metered backlog. |

## The tests of the known causes

Each is in `make test`. Names in lower case are fault scripts.

| Cause | Tests |
|---|---|
| An owner on its holder's host | `host_crash_loses_upstream` |
| Totals that change their writer | `host_pause_drops_billed_bytes`, `second_restore_loses_usage`, `power_failure_erases_listed_outages`. `reported_packets_fall` did not fail in four runs at eae0d1e. |
| Lost downstream IPv6 | `ethernet_address_change_loses_ipv6`, `standard_router_rejects_ipv6_routes` |
| A dead gateway's route | `slow_bfd_prolongs_takeover`, `stale_route_hides_outage`, `status_hides_router_sessions` |
| Stacked devices and late routers | `stacked_device_hides_qdisc_drops`, `lag_member_loss_counted_as_delivered`, `frozen_router_loses_packets_in_drain` |
| A lossy owner | `owner_with_udp_loss_keeps_bundles` |
| Two writers after `gateway remove` | `removed_gateway_writes_in_partition` |
| Wrong RADIUS suspensions | `rejecting_server_suspends_in_database_outage`, `session_limit_suspends_paying_subscriber`, `long_outage_keeps_former_class` |
| Billing systems' answers | `billing_block_raises_service`, `sql_pool_gives_all_one_address`, `unsigned_disconnect_gets_no_answer` |
| The restore's merge | `restore_revives_revoked_key`, `second_restore_forgets_skipped_ids`, `second_restore_replaces_pool` |
| Large backups and the secrets | `restore_cannot_be_repeated`, `backup_holds_ledger_in_memory`, `lost_hosts_lose_identity_key`. No test has 1,000,000 subscribers. |
| Unrouted pools and the full table | `mistyped_pool_is_accepted`, `DestinationTable.HasASlotForEachOfMaxSubscribers` |
| Counters under overload | `starved_gateways_miscount_packets` |
| Open defaults | `published_address_exposes_host_services`, `InitTest.NamesTheCauseOfAWrongPlan` |
| No site is online | `total_outage_looks_healthy` |
| Old values on the page | `MonitoringTest.WebPageMarksOldAndUnmeasuredValues` |
| The smaller ones | `payloads_escape_bill_without_rate_plan`, `OffloadedPacketTest.LeavesAWrongChecksum*`, `SilentDropTest.*`, `short_route_loss_lists_no_outage`, `WatchSetTest.MissesNoKey*`, `MonitoringTest.NamesASubscribersShardAsSuch`, `modem_dns_answer_erases_other_servers`, `withdrawn_records_prolong_outage` |
| Versions and the manual | `MonitoringTest.ShowsTheVersionOfEachHost`, `show_bundle_omits_agent_version`. The manual's statements have no test. |
| Failing and endless seeds | `Simulator.PassesRegressionSeeds`, `Simulator.PassesStoredPlans`, `ProcessPoolTest.*`. Of the 19,900 seeds, 8,000 were run again. |
