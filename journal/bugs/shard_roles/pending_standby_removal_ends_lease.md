# A standby's removal that waited for the ledger kept the holder without a lease

**Found by.** The simulator: seed 140005911 stalled a site for 11.9 s.

**Cause.** Two of three servers restarted during a ledger outage, and so could not vote. The holder's lease then needed its standby, which
paused for 4.7 s. The holder proposed the standby's removal. A proposal's voters must form a quorum too, because it may have applied, so
the standby's votes after its pause gave no lease until the ledger returned.

**Fix.** A holder removes a silent standby only while the ledger has a quorum. The lease's rules are unchanged.

**What remains.** The seed still stalls for 4.2 s, during the pause. The holder then has two of five votes, and cannot tell the
pause from a partition in which the standby takes over. A removal that is proposed just as the ledger fails has the former effect.

**Test.** `PausedStandbyTest.RestoresTheLeaseInALedgerOutage`.
