# A server without the ledger blocks the takeover of a failed host's shards

**Found by.** A developer, from [a related bug](standby_without_ledger_blocks_takeover.md). It is still open.

**Symptom.** One of three hosts could not reach the ledger, and 15 s later the holder's host lost power. The third gateway committed its
takeover, and carried nothing for the recorded 20 s.

**Cause.** Read, not traced. The server without the ledger stays a voter and cannot read the new tenure. With the failed holder and its
server it forms three of five voters, whose lease the successor cannot exclude.

**Fix.** None was tried. There are two options.

- The holder drops an evicted server from the voters. It then has only two of four votes when the third host fails, so a standby's
  failure would stall the shard.
- The successor's heartbeat tells a server the revision of its commit, and the server stops granting older tenures. That changes the
  protocol and the lease model.

**Test.** `tests/faults/server_without_ledger_blocks_takeover.py`, expected to fail.
