# A frozen gateway could write after its successor

**Found by:** a model that wrote none of the code.

**How it showed:** By reading: after `gateway remove` of a paused holder, with two processes of one identifier, and behind a
queue of over 30 ms.

**Cause:** A successor waited for no lease of a removed gateway or of its own identifier. The only gateway of a group had no
deadline at all.

**Fix:** The successor waits for the votes, or without them for one lease after its commit. It does the same for its own
identifier at another address. An only voter grants itself a lease, and after a pause reads its record first. A holder ends
its writes earlier by the round trip of its probes beyond 30 ms.

**Tests:** `model/shard_handover.pml`, `ShardGroupTest.OnlyGatewayWaitsBrieflyForItsRecordAfterAPause`,
`ShardGroupTest.GatewayWaitsForTheLeaseOfItsIdentifierAtAnotherAddress`,
`ConfirmationTest.LongQueueEndsTheWritesBeforeTheLease`.
`ShardRoleTest.RemovalOfAFailedHolderAndStandbyLetsAnotherGatewayAcquire` required the unsafe start, and now requires the
wait.

**Cost:** 550 ms after a removal. Up to 1 s after a pause of an only gateway, if the ledger is down.

**Not fixed:** Two processes of one identifier take their shards from each other in turn. `removed_gateway_without_ledger.md`
covers a removed gateway that is cut off.
