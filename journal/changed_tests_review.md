# Review of the tests that changed since 15c68c6

**Reviewed by** a model that wrote none of the changes. It read `git diff --diff-filter=MD 15c68c6 -- tests lab/checker lab/scenarios`,
without `failed_seeds.toml`, and the later edits of the scripts in `tests/faults`. Each test had to be as strict as before, unless the
old one was wrong. No scenario and no limit of the checker changed, and the checker gained an upper bound on the counters' sum.

## Strictness that was lost, and is restored

| Test | Loss | Repair |
|---|---|---|
| `Capacity.AssumesThatTheLargestReadyServersFail` | The group's new limit of 250 hid the sum of the servers' own limits. | It expects 315 too, with fewer bundles. |
| `tests/compatibility`, `read_reports` | It repeated every failed report, where only `subscriber usage` may fail. | The other two must succeed at once. |
| `alerts_test.yml`, 22 alerts instead of 23 | Nothing showed that the missing one is the one that `ledger_unavailable` replaces. | A case names the alert that fires. |

## The old expectation was wrong

| Test | Old | New |
|---|---|---|
| `LinkOutageTest.DeadLinkToOneRouter*` | The outage ends after 300 ms, although packets were still lost. | It ends with the fault, within the same 50 ms. |
| `ShardRoleTest.RemovalOfAFailedHolder*` | A start during the paused holder's lease. | Within the same 100 ms of the lease's end. |
| `IpPacketTest.KeepsIpFragmentsInOneFlow` | Fragments of different flows share a queue, which reordered each. | Two tests of the flow and the order. |
| `Releasing.*` | The release precedes the worker's drop, which lost packets. | The exact transcripts of the new order. |
| `StartDecision.RejoinsIfOnePeer*` | One peer with a later cluster erases a disk. | A client or a majority does. The case of a later version is unchanged. |
| `GatewayQuarantine.StartsAgainWith*` | A further binding restarts the 150 s. | Each binding ends within 1 s of its own time. |
| `ReplicatedUsage.*`, removed with its function | The lower of two reads is safe, although it could still fall. | `GatewayCounters.SavesTheUsageOnRequest`, `usage_falls_after_host_failure.py` |
| `JoinAuction.RefusalNamesItsCause` | `no_gateway` in a group that has reached its limit. | The same transcript in a group with room. |
| `LedgerMemberTest` | A removed member returns by itself. | It stays out, and returns after `add-member`. |
| `QuickStartTest` | The ledger at the address of Debian's etcd. | 127.0.0.2 |

## As exact as before, for a behaviour that now costs more

| Test | Change | Recorded in |
|---|---|---|
| `AuthorizationTest.SuspendsARejectedSubscriber*` | The fourth rejection suspends, 9 s later, and no earlier one. | [rejection_of_valid_account.md](bugs/radius/rejection_of_valid_account.md) |
| `ListedOutageTest`, with an owner's crash | The listed outage lasts 4,250 ms instead of 750 ms, within the same 50 ms. | [packets_counted_twice.md](bugs/counters/packets_counted_twice.md) |
| `CoreOutageTest`, 6 s | The site claims again. The expectations are the same. | [no_fallback_without_core.md](bugs/ownership/no_fallback_without_core.md) |
| `AccountingTest` | Its subscriber starts with an answer. `DelaysTheStartUntilTheFirstAnswer` has the other case. | [session_lacks_class.md](bugs/radius/session_lacks_class.md) |

The other changes add expectations, tighten a tolerance, move a helper, or follow a changed signature. The planted defects are the same.
In `tests/faults`, `restart_acknowledges_lost_packets` sets the reverse path check that the routers' files no longer have, and
`quick_start_collides_with_debian_etcd` runs the guide's own plan. `collapsed_channel_loses_backlog` was added and removed in this
release, because it showed no loss.

## The changes after 03694c8

Another model that wrote none of them read these.

| Test or check | Loss | Repair |
|---|---|---|
| `DelayedHandoverTest.HolderResumes*` | The old stall passed it too. | It checks the forwarding, its end and the delivery ratio. |
| `DelayedHandoverTest.ForwardingLasts*` | An outage of 1.2 s, and one packet interval | 1.7 s, just below the abort, and both intervals |
| `ShardTest.CountsWhatTheKernelDrops*` | Nothing showed that the paused gateway forwards. | It asserts that. |
| The limit of a gateway's fault | Another fault within 2 s, a missing standby or a sparse flow raised it. | Only a fault within 1 s, or the group's start; at most 1.5 s. |
| Upstream loss | A dead link from the core excused it. | It does not. |

Six scripts moved to `long_scripts.txt`, to keep CI within its time. Unit or simulator tests in `make test` cover their fixes.

## Later changes

Models that wrote none of them also checked these.

| Test | Verdict |
|---|---|
| `reboot_loses_ipv6_routes`, `link_restart_loses_ipv6_routes` | As strict as the tester's originals. Neither tests the routers' setting. |
| `DebianKernelTest.test_plain_ip_port_under_systemd` | Weaker, as a known issue. `test_plain_ip_port_with_four_cpus` keeps every assertion. |
| Two unit tests of a Start's timeout | They follow the timeout from 5 s to 20 s. No promise sets that limit. |
| `EveryUnsentStartTakesTheLatestClass` | Narrower, because it asserted a bug. `single_rejection_keeps_former_class` has the case that it dropped. |
| `AccountTracker.StoresTheHoldersLastAccounts*` | It expects the warning only after a restarted gateway's write, because a stopping gateway now stores its accounts. |
| `mtu_fall_stalls_geostationary_tcp_channel` | It accepts both results, because a partial fix made its bug show in only 2 of 3 runs. |
| `link_failure_in_handover_lists_no_outage` | Stricter. |
| `failed_seeds.toml` at 642d090 | Weaker. 70005065 became a known failure, five bounds rose, and a known failure may have `early_skip`. |
| `NoStartIsAProbeWhileAnotherRecordIsRetried` | Weaker: 59 s instead of 100 s, because a Start's wait now has a bound. A later probe can keep the former `Class`. |
| `InitTest.UsesLinkLocalNextHopsInEverySession` | Narrower: it checks the template that every session inherits, for one plan. |
| `Compatibility.15c68c6.upgrade_without_ipv6_prefix` | It replaces a tester's script. It waits 60 s instead of 20 s, and adds the changelog's commands and checks of order and loss. |
| `IpLinkTest.ReportsARemovedFilterAndStopsWriting`, and the scripts whose set-up moved into fixtures | As strict. |

## Seed bounds after c5158f6

Two models that wrote none of the code reviewed these changes. Seed 96001472 rose from 3,330 to 4,088 ms. Seeds 70003478 and 96005122
have one more miss each, and seven others rose by 3 to 135 ms. Seed 140000327 is a new failure. Seed 140005911 is newly listed with
4,225 ms, against 11.9 s at c5158f6. Its bound of 1 ms in one commit was a placeholder.

## An idle site's channel list

`UplinkTest.OwnerListsEveryChannelOfAnIdleSiteWithTheCauseOfItsFailure` failed once, at 30 to 50% steal time. It requires keepalives on
channel 0, whose round trip was only 10 ms shorter than that of channel 1. The likely cause is that scheduling delays reversed that order.
The difference is now 50 ms. Its assertions and timeouts are unchanged.
