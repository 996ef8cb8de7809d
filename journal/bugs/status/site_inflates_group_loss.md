# One site could inflate the group's loss metrics

**Found** as a limit in the journal. A modified agent could report a million queue drops per checkpoint and skip a million sequence numbers per
second, which raised the group's metrics and `StackbondPacketLoss`.

**Cause.** The gateway added these counts over the bundles, although nothing can verify them.

**Fix.** In a scan, each such count is at most the bundle's delivered upstream packets plus 10,000. A site thus weighs in the sums by the traffic
that it really sends, and is billed for. A tighter limit in the account itself would make it wrong for an honest site whose LAN floods it, so the
bundle's own counters stay as reported.

**Cost.** For an honest site that has dropped more packets than it ever delivered, the sums show the excess later, as it delivers more.

**Test.** `GatewayTest.SiteCannotInventLossesInTheTotals`. It replaces `BundleAccountTest.SiteCannotInventQueueDrops`, which expected the limit in
the account.
