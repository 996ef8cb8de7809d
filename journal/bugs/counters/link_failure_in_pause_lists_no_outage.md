# A link failure in a holder's pause, or just before it served, was in no outage

This bug is fixed for a loss of the carrier and for a new holder, and open for other link failures within a pause.

**Found by.** The simulator: 1003555 and 130035569, and generated plans with faults just after a handover.

| Cause | Fix | Test |
|---|---|---|
| A paused thread sends no probe, and only a silence of over 450 ms was listed. | A silence of over 50 ms is listed if an interface has lost its carrier in it. | `OutageTest.CarrierLossDuringAStallIsListed` |
| A new holder took its link as working until it served, up to 100 ms after its last returned probe. | The time of that probe counts. | `HandoverCountersTest.CoreLinkOfTheSuccessorFailsJustBeforeItServes` |

**Cost.** One `recv` after each such silence.

**Still open.** If the carrier stays, the gateway's input is that of a run without the failure and without its packets. It can therefore
list every pause or none. The attempt listed every silence of over 50 ms. Eight harmless pauses of 60 ms then displaced a real outage from
the list of the last eight, which breaks the same promise on any busy host. `OutageTest.StallsDoNotDisplaceAListedOutage` and
`OutageTest.StallOfTheHolderIsNoOutage` failed. For a failure between two probes the same rule would list all time, so
`UncountedLossTest.CoreLinkFailsBetweenTwoProbes` stays.
