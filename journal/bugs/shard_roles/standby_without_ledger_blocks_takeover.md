# A standby without the ledger blocked a takeover

**Found by.** A model that wrote none of the code.

**Symptom.** The standby's host could not reach the ledger, and 15 s later the holder crashed. The third gateway committed its takeover
and never served.

**Cause.** The standby and its host's server could not read the new tenure. With the failed holder they formed a quorum, whose lease
the successor could not exclude.

**Fix.** A holder with the ledger replaces a standby that has lacked it for 1 s. After a refusal, that gateway offers again only when it has the ledger.

**Not covered.** The server without the ledger stays a voter. The failure of the holder's whole host has [a fix of its own](server_without_ledger_blocks_takeover.md).

**Cost.** Three commits for each shard of that standby, and two when it returns.

**Tests.** `ShardLeaseTest.StandbyWithoutTheLedgerIsReplacedBeforeItBlocksATakeover`; `tests/faults/shard_roles/standby_without_ledger_blocks_takeover.py`.
