# The tests of the faults found in release 0.2.0

Each fault that the review of 0.2.0 found in the checker, in partial failures, in bounds, in stored data and in the operator's view has
a test. Only a test that starts programs from a given directory can run against that release. The others are linked with today's
classes, or need the lab's new fault kinds and configuration files, and were not run against it.

| Fault | Test | With the programs of 0.2.0 |
|---|---|---|
| An outage erases the stall before it | `StallCheck.JudgesThePartsBeforeAndAfterAnOutage` | |
| Stalls count only after an owner's fault | `StallCheck.FindsALongStallAfterTheCrashOfAnotherServer`, `FindsEveryLongStallOfARunWithoutAFault` | |
| Lost call packets are in no figure | `StallCheck.ReportsTheShareOfLostInteractivePackets` | |
| Seed 386 | `Simulator.PassesRandomSeeds`, `SearchTest.QueuedDirectDatagramsDoNotCancelARelayRequest` | The seed fails with 3,474 ms. |
| Skipped tests | `SkipCheck.NoTestIsSkippedOrDisabled` | |
| An MTU mismatch | `PartialFailureTest` with `large_packets` | |
| Blocked site and tunnel ports | `PartialFailureTest` with `site_and_tunnel_ports` | |
| A lossy fabric | `ProgressTest.LossOnTheWholeFabricMovesNothing` | |
| Satellite joins during a crash | `SearchTest.SatelliteJoinsAreAnsweredWithinOneSecondDuringAServersCrash` | |
| Orphans without a slot | `ProgressTest.OrphansWithoutASlotAreToldWithinTwoSeconds` | |
| One `offload` server among 96 | `ProgressTest.OneOffloadServerAmongManyTakesEveryBundle` | |
| A site reaches private ports | `Installation.GatewayTrafficTest`, `RoutedPortTest.DropsPacketsForPrivateAddresses` | |
| Silent TCP connections | `IdleConnectionTest.test_every_port` | Fails: the health check gets no answer. |
| Fragments pin memory | `LinkInputTest.UndeliverableDataExpiresWithoutFurtherInput` | |
| A site reports 2^62 losses | `BundleAccountTest.SiteExplainsNoMorePacketsThanItWasSent` | |
| Port changes fill a queue | `ControlQueueTest.BacklogOfOtherEventsDropsNoJoinAndASiteCannotGrowIt` | |
| No hardening | `Hardening.ReleaseProgramsHaveEveryProtection` | Fails for three protections. |
| No AES-NI | `Aead.WorksOnCpu` | |
| Huge configuration files | `ConfigLimits` | A key of 200,000 parts gives SIGSEGV. |
| An old disk votes | `OldDiskTest` | Fails, but only because `ledger force-start` is missing. |
| A restore lowers counters | `RestoreTest.TakesEachBundlesHighestCounters` | |
| An unknown flag costs a disk | `FailingEtcdTest.test_unknown_flag` | Fails: the member never reports `etcd_failing`. |
| A counter falls | `Metrics.CounterNeverFallsAndGaugeDoes` | |
| An unserved shard makes all servers unready | `MonitoringTest.ServersStayReadyWhileAShardIsUnserved` | |
| The page shows old data, and no warnings | `MonitoringTest.WebPageShowsProblemsAndMarksOldData` | |
| A dead channel of an idle site is up | `UplinkTest.OwnerListsEveryChannelOfAnIdleSiteWithTheCauseOfItsFailure` | |
| The diagnosis names the wrong channel | `MonitoringTest.DiagnosisNamesAChannelThatHasSlowedDownAndNoOther` | |
| The search misses matches, and a refresh takes the focus | `MonitoringTest.WebPageFindsAddressesAndKeepsFocusWhileItRefreshes` | |
