# A holder changed its standby twice every 600 ms

**Found by** a model that wrote none of the code, on 30 separate hosts, after the crash of a zone. It lasted until the end of the run.

**Cause.** Gateways offer in the order of their ranks, 100 ms apart, and failed ones keep their ranks. A better gateway's offer made the holder remove its standby. The removed one still had its
connection, and was named again after 250 ms. The better one's next offer came after 350 ms.

**Fix.** A standby that was outranked is named again only after 1 s, like one that has failed.

**Cost.** If the better gateway fails in between, the shard has no standby for 750 ms longer.

**Test.** `ShardRoleTest.OutrankedStandbyIsReplacedOnceBehindFailedGateways`. I did not repeat the run on separate hosts.
