# A shard stalled when the ledger or the successor failed in a handover

**Found by.** The simulator (seed 96004104), and on real processes a tester, a model that wrote none of the code.

**Symptom.** The ledger was paused for 6 s during a drain, and a third of the sites stalled for as long. When a successor failed
just after its commit and the only other gateway was draining, the shard stalled until one of them changed.

**Cause.** A handover could not be undone before its commit, and a draining gateway never took a shard over.

**Fix.** After 1.9 s without its commit's result, the successor gives up the proposed tenure for good and sends `HandoverAborted`.
Only then does the previous holder resume, under its usual lease. The aborted commit usually applies when the ledger returns.
A handover's record therefore lists the previous lease, and the successor follows it with an ordinary takeover from its replica.
`model/shard_handover.pml` checks this. A draining gateway now replaces a silent holder, 1 s later than any other.
That alone left seed 96004104 failing, because the previous holder had begun to stop. Its shutdown now waits for that takeover.

**Failed attempts.** With an abort after 1 s, a ledger election lost packets that the handover would have delivered (seed
5000077). When the resumed holder counted the forwarded packets, they were counted twice (seed 5002397); the successor now
reports them as its own drops.

**Cost.** One record between gateways; a holder of 15c68c6 closes the connection on it and does not resume. One more commit after
each handover. An abort drops and counts the downstream packets of those 1.9 s, which used to wait for the ledger, and ends the
terms. The takeover stalls the shard for another 0.6 s. A drained gateway can hold shards again while no other one runs.

**Impossible.** Resuming with neither the ledger nor the successor's answer. The holder then sees the same as when only it is cut
off and the successor serves, which it does 30 ms after its commit.

**Tests.** `ShardRoleTest.HolderResumes*`, `ShardRoleTest.DrainedGatewayReplacesAFailedSuccessor`,
`ShardRoleTest.ShutdownWaitsForTheReplacementOfAFailedSuccessor`,
`tests/faults/shard_roles/ledger_failure_stalls_handover.py`. Two simulator tests required the stall, and now require the resumption after
the same faults: `DelayedHandoverTest` and `ShardTest.CountsWhatTheKernelDropsAtAPausedGatewayThatForwards`.
