# A restore listed no outage for a gateway that had failed

**Found by** a model that wrote none of the code.

**Symptom.** A gateway crashed with two ledger members. After the restore, 10 s of its downstream packets were in no counter and in no
listed outage. If that gateway had been restarted, the restore also warned falsely that its counters were incomplete.

**Cause.** The restore removes the record of each shard that nobody serves, so the next holder took the shard for a new one. The other
records lost the backup's outages. `AccountTracker` waited for every gateway to exit, which one that started without the ledger never does.

**Fix.** A holder that finds accounts and no record lists an outage without a start. The other records keep the backup's outages. The
tracker leaves out a gateway without shards. A record without a holder was rejected, because gateways and servers of 15c68c6 cannot read it.
Another such model showed that a shard without any stored account still had no outage, so the restore stores an empty chunk for it.

**Limit.** A served shard's outages between the backup and the loss of the ledger are not restored.

**Tests.** `ShardGroupTest.ShardWithAccountsAndWithoutARecordListsAnOutage`, `RestoreTest.LeavesEachShardWithTheGatewayThatServesIt`,
`AccountTracker.DoesNotWaitForAGatewayWithoutShards`, `RestoreTest.StoresAnAccountChunkForAShardThatNobodyServes`,
`tests/faults/restore/restore_omits_outage.py restore_omits_gateway_outage`, `tests/faults/restore/restore_omits_outage.py restore_omits_outage_of_new_subscriber`.
