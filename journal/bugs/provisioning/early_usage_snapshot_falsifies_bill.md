# A clock that was ahead falsified the bill

**Found by.** A tester, a model that wrote none of the code.

**Symptom.** A host whose clock passed midnight too early stored that day's usage snapshot for good. `subscriber usage` gave 0 of
200,000 bytes for the day before, without a warning.

**Cause.** The first caller won, and the snapshot's time came from its clock.

**Fix.** A snapshot stores when it was begun by the lower and the upper median of the servers' clocks. One that is over 10 s early by
both is replaced by any run that is closer to midnight. `usage` warns of one that is early or late by either. With two hosts that
disagree, nothing shows which is right, so the first snapshot stays, with the warning. Refusing an early run was rejected: a
single server with a wrong clock would then prevent every snapshot.

**Cost.** Two fields in `UsageSnapshot`, which earlier releases ignore. A silent server delays a snapshot by the query's timeout.

**Tests.** `UsageSnapshotTest.ReplacesTheSnapshotOfAClockThatIsAhead` and the three after it,
`tests/faults/provisioning/early_usage_snapshot_falsifies_bill.py`.
