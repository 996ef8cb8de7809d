# A server without the ledger blocks the takeover of a failed host's shards

**Found by.** A developer, from [a related bug](standby_without_ledger_blocks_takeover.md).

**Symptom.** One of three hosts could not reach the ledger, and 15 s later the holder's host lost power. The third gateway committed its
takeover, and carried nothing for the recorded 20 s.

**Cause.** The server without the ledger stays a voter and cannot read the new tenure. With the failed holder and its
server it forms three of five voters, whose lease the successor cannot exclude.

**Fix.** A server that refuses a lease asks for a `TenureNotice`, with the tenure and the revision that the gateway has read. It applies
the notice like a record from the ledger, on three conditions.

- The revision is higher than any that it knows. The same now holds for its watch, which may be late.
- It has read the shard's record since its start. Otherwise a replaced holder could regain the vote of a restarted server.
- Both use the same etcd cluster. A gateway that has missed a restore has higher revisions than the new ledger.

The request is a vote for shard 0, which earlier gateways ignore. Earlier servers never ask, and so get no unknown record.

**Rejected.** The holder could drop an evicted server from the voters. It then has only two of four votes when the third host fails,
so a standby's failure would stall the shard.

**Cost.** One small record for each refused lease. A server of 15c68c6 still blocks the takeover.

**Tests.** `TenureNoticeTest`; `WITHOUT_REVISION_ORDER` and `WITHOUT_READ_BEFORE_NOTICE` of `model/shard_lease.pml`;
`tests/faults/shard_roles/server_without_ledger_blocks_takeover.py`.
