# Reports from the field as tests

Faults that users report for other bonding software are tests. Unless the table names another place, they are in
`tests/multilink/field_reports_test.cpp` and run in virtual time in both directions. `make test` reduces some rates,
durations and numbers of sites. `make bench` sets `STACKBOND_FULL_SIZE=1`, which runs transfers for 120 s, a day of rate collapses,
and up to 30,000 sites.

| Report | Test |
|---|---|
| The bundle is slower than its fast link | `AFastAndASlowLineAddUp` |
| Starlink and 5G are slower than either | `LeoAndCellularExceedEitherAlone`, `LeoAndCellularExceedEitherAloneWithQuic`, `AChannelWhoseRateChangesQuicklyStaysFull` |
| Unequal lines; one loss stalls everything | `UnequalAdslLinesAddUp`, `OneLossDoesNotBlockUntilTheTimeout`, `TheBufferOfANarrowChannelDoesNotBlockTheStream` |
| No reorder buffer size is right | `TheReorderBufferNeedsNoConfiguration` |
| Duplicate ACKs fill the uplink | `ReceiptsFitIntoANarrowUplink` |
| Two geostationary links do not add up | `TwoGeostationaryLinksAddUp`, `AGeostationaryJoinSurvivesALostDatagram`, `FindingTheRateOfGeostationaryLinksLosesNothing` |
| One lossy direction | `TrafficLeavesALossyDirectionAndKeepsTheOther` |
| Wrong loss metric | `LossIsMeasuredPerChannel` |
| Failover loses packets | `FailoverLosesNoPacket` |
| Stale NAT state, address renewal | `AChannelRecoversFromABlockedPortAndFromRebinding`; `UplinkTest` in `tests/end_to_end` |
| A re-created interface never rejoins | `ARecreatedInterfaceRejoins`; `UplinkTest` |
| The first link must work, one socket stalls the others | `UplinkTest` |
| The rate never recovers | `AChannelRegainsItsRateAfterACollapse`, `AChannelRegainsItsRateAfterEveryCollapseOfADay` |
| Starlink's 15 s reconfiguration | `LeoReconfigurationsLoseNothing`; `SimultaneousSatelliteStallsMoveNoBundle` in `tests/simulator` |
| Probes miss the queue | `TheRateEstimateFollowsAStepDown` |
| Calls are worse than on one line | `ACallStaysFastBesideSaturatingTransfers`, `AnExpeditedCallAvoidsVariableChannels`, `ACallBesideALongQueueUsesTheTwoFastestChannelsAndSurvivesTheirFailures` |
| Large packets vanish | `FullSizePacketsCrossAnyPathMtu`; an IPv6 uplink in `UplinkTest` |
| Loss at sequence wrap | `ReassemblesAcrossTheWrapOfSequenceAndDatagramNumbers` in `link_input_test.cpp` |
| The tunnel stays down after a power failure | `SiteRejoinsWithAnyWallClock` in `UplinkTest`; `SitesRestartTogetherAfterAPowerFailure` in `tests/simulator` |
| Server failover oscillates | `BundlesLeaveAnUnstableOwnerOnce` in `tests/simulator` |
| Metered links | `AMeteredChannelCarriesOnlyOverflow`, `UsageCountersSurviveAnOwnerCrash`; `CostsLittleWhenIdleAndKeepsNatMappings` in `link_test.cpp` |
