# An owner whose watch lags handed out a former profile

**Found by** the feature's developer, by reading. A site that moves to such an owner just after a change applied the former version, and then the new one again.

**Cause.** A profile is identified by its digest, without an order, because a restore may lower the version.

**Fix, partial.** A lower version of the same profile applies only if the same owner still offers it after 10 s. A longer lag still gets through. An exact fix needs the
version in the status, and a read of the ledger by an owner that has a lower one.

**Cost.** After a restore that lowers a version, sites follow 10 s later.

**Test.** `FormerProfileTest.AppliesOnlyIfTheOwnerKeepsIt`. No script shows it on real processes.
