# A session's last upstream packets were in no counter

**Found by.** The simulator: 37 of the 50,000 seeds from 130000000, such as 130000541. The checker reports it as `overcounted_loss`.

**Symptom.** The core received up to 500 ms of packets that were neither delivered nor `unconfirmed` in the counters.

**Cause.** A new holder learns the upstream position from the owner's copy or from the site. The owner had failed and the site had lost
power. The paused or cut-off holder knew the count, but reported only downstream totals.

**Fix.** A replaced holder also leaves its upstream total with the witnesses, with 16 bits of the session's identifier. A later holder counts
what it lacks as `unconfirmed`.

**Cost.** One entry per bundle at each replacement. The bytes of those packets are still not billed.

**Tests.** `GatewayCountersTest.ReplacedHolderReportsTheUpstreamPacketsOfAnEndedSession`,
`BundleAccountTest.CountsAnEarlierHoldersUpstreamPacketsOnce`.
