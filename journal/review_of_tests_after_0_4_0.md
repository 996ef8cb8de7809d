# Review of the test changes from 0248d3c6 to 85223699

A model that wrote none of the code made this review, by reading the diffs of `tests`, `lab` and the `Makefile`. It built and ran nothing for it. The rule is that a failing test's limits, timing,
workload and seeds stay, that no test leaves CI, and that a replacement is as strict.

No limit or count of an existing seed gate has changed, no existing script has moved to `long_scripts.txt`, and the checker has lost two excuses and gained none for an existing fault.

## Changes that are less strict

| Change | Verdict |
|---|---|
| Two stored plans move to `failing_plans`, as `Simulator.LosesUncountedPackets`. | **The move is right, but the new test is less strict.** It follows the removal of two excuses. But `PASS_REGULAR_EXPRESSION` ignores the exit status, so one seed's uncounted loss hides another's reordering, duplicate, crash or lateness. Both plans were checked for those before. It should also fail for every other verdict. |
| `RandomRestoreTest` compares a site's log by "each outage of a copy is covered", and no longer byte by byte. | **Less strict in part.** The old expectation had to go, because the logs are now merged. But nothing compares `channels` and `offline_time` any more, although `merge_site_records()` has a new rule for them, and an invented or lengthened outage passes. |
| `separate_zone_except_for_ledger()` adds a drain or an uplink failure to half of its faults. | **More varied, but it changes existing seeds.** Its further draws shift every later fault of the affected plans of `zones`, `large` and `stalls`, and the plain fault is half as frequent. `Simulator.HandsOverBetweenDistantZones` names a seed of `zones`; whether that keeps its faults was not checked. It should be a stored plan. |

## Changed expectations that follow a changed requirement

| Change | Verdict |
|---|---|
| `ShutdownWaitsUntilTheCorePortIsEmpty` looks 1.9 s after the handover, instead of 5 s after the signal. | Accepted. A stopped gateway must now exit within 1 s. `FullCorePortDelaysTheExitByLessThanASecond` bounds the wait on both sides. The name now overstates it: the wait ends after 500 ms. |
| `StoppingGatewayDoesNotHandOverIncompleteCounters` expects holder 2 at 6.5 s, instead of holder 1 at 6 s. | Accepted. The stopped gateway must free its lease. The new check of the source `LEDGER` still excludes a handover, and the count of failovers is unchanged. |
| `AnOutageRollsBackOnlyAProfileThatCanBeItsCause` expects `applied` for a hard cap and for an added channel. | Accepted. Neither causes that outage, and the rollback of a cap was the bug. The two harmful profiles still roll back, and a profile with only a failing added channel has its own test. |
| `ARebootEndsATrial` becomes `...UntilTheSiteHasService`; `AFailedProfileChangesNothing` waits instead of reading a deadline; `prove_profile()` has two working channels. | As strict. They check results instead of internal state. |
| `RepeatsChangeNothing` and `ReadsASpreadsheetsFileAndItsOwnExport` compare every key instead of the ledger's revision. | Accepted. A repeat must now write the name's key, which fences abandoned requests. All values and all other revisions are still compared. |
| `api_client_cannot_provision` reads the status in a ledger outage with the monitoring password, and expects 503 for a token. | Accepted. A host that cannot know a revocation must refuse. It keeps the old check, and adds one. |
| `rolling_restart.toml` runs for 180 s instead of 160. | Accepted, as a recorded cost: each busy gateway now waits for up to 5 s. Its expectations are unchanged, and CI does not run it. Nothing limits a rolling restart's duration, which has grown for the second time. |
| `FlowSequencerTest` uses `add_predecessor()` for most sources, and three tests pass a packet before they add the source. | Accepted. The old parameters are gone, and every assertion is unchanged. A predecessor has laxer rules for tails than an ordinary forwarder, which the random test and `peer_receiver_model_test.cpp` still cover. |
| `stream_records.txt` has new bytes for three records, and five lines for 0.4.0. | Stricter. The new test compares every message with the release's own. The former line of `holder.handover` was of no release. |

## Changes that are as strict or stricter

| Change | Verdict |
|---|---|
| The simulator no longer excuses a router's short lack of a route, or a masked hash bucket. | Stricter. |
| The new disturbance `uplink_failure`. | It affects only itself. For BFD's timeout plus 100 ms, the model counts upstream packets as having reached the core, which is the documented boundary of drops inside the core. |
| `add_returning_flows()` and `add_path_skew()` also serve the new family `handovers`. | The plans of `drains` have the same draws and values as before. |
| The gate of `handovers`: 100 seeds, 3% late. | New. Its lossless half leaves out routes of under 100 ms between zones, which is a known issue. The seed of that issue, 4334, is in no test. |
| TCP's slow start in the simulator; the command backlog in `VirtualServer` and `WiredGroup`. | The first is off in existing plans. The second supplies a new input of the product. |
| `RandomRestoreTest`: three more kinds of step, foreign copies, more history keys, and the locks in the order's independence. | Stricter. Its 300 seeds draw other histories, and none is a regression seed. `MemoryRestore` follows the product's steps. |
| `compatibility_test.py`, `stored_group.py`, `create_fixture.py`, their `CMakeLists.txt` and the `Makefile` add release 0.4.0. | Earlier releases keep every case. None of their plans has `ipv6_address`, so `add_plan_keys()` still runs, and only the new fixture sets the clock. `rolling_upgrade_loses_packets` takes the role of `upgrade_steps` for 0.4.0, and is in `make test`. |
| `long_scripts.txt` has 69 more names. | All are new tests. Five are expected failures, for which the file's heading ("their fixes also have deterministic tests") is false. `staggered_stop_prolongs_upgrade` and the scripts of reordering between zones run only in `make test-long`. |
| `tests/faults/CMakeLists.txt`: five processors for users of `lab_run`, one more script with FRR, and a cost. | No existing script uses `lab_run`. |
| `routed_group` and `zoned_group` support FRR in zones. | Unchanged with BIRD. |
| `EveryRecordOfASessionHasTheClassesThatFitIntoItsStop` gives every third size a delegated prefix. | Accepted. Those sizes no longer run without one; a loop over both would lose nothing. |
| `SiteRoutingTest` also recognises the interface `sim`. | As strict. |
| New signatures in `change_queue_test.cpp`, `history_test.cpp`, `quota_test.cpp` and `site_targets.cpp`. | The same assertions. No fuzzing seed has the new table `[received]`. |
| `GatewayGroup`, `PathFixture`, `LocalCluster`, `LateWorkerTest`, `ScriptedGroup` and `HttpServiceTest` gain options, a counter or a path. | The defaults keep the old behaviour. |
| `start_host.sh` mounts its own `/dev/shm`; four `CMakeLists.txt` link more; the Spin model has one more macro. | No check is weaker. All other changed files only gain tests. |

## Defects in the product's changes

The same model showed the first four on the programs of 084efeca. By reading, the later commits fix none of them.

| Where | Defect |
|---|---|
| `FlowSequencer::release_detour_tail()` | With zones, a plain drain sorts a flow's burst by its TTL. `KeepsTheArrivalOrderOfAFlowWhoseHopLimitAlternates` misses it, because its flow never pauses. Since c52419cc, a flow whose TTL has fallen can also keep the shard's flows tracked for up to 35 s. |
| `override_family()` | A routed prefix or the site's /64 on a port that also has a channel gets no packets. Release 0.4.0 served it. |
| `LedgerSaver::save_directory_copy()` | A restore loses the last confirmed change before a power failure, although the remaining disk's log has it. |
| `parse_quota_records()` | A subscriber that is added again after a restore gets its used-up cap again. |
| `append_route()` (read only) | Only routes of the protocols `kernel`, `dhcp` and `ra` count as a modem's. DHCP clients that use `boot` or `static` still bypass the bundle, against `docs/agent.md`. |
| `set_route_overrides()` (read only) | With `policy_routing = false` it returns before it removes an earlier run's rules. |
| `ChannelIndexes` (read only) | An interface that a profile has once named can stay a closed uplink until a restart, so its routes are overridden if it now serves a second LAN. |
| `FlowHistory` (read only) | A later fragment is recorded under its own hash, and looked up under its first fragment's. |
| `is_unused_duplicate()` (read only) | Settings that were given with `subscriber add` count as unchanged, so a second restore replaces them with older ones. It warns. |

## After the review

`Simulator.LosesUncountedPackets` now also fails for any other verdict. `RandomRestoreTest` compares a log's channels and offline time again, and refuses
an outage that no copy has. Nobody has reviewed those two changes. Seed 3300009579 has kept its faults.
