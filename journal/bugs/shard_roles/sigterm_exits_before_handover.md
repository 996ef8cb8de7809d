# SIGTERM between zones ended a gateway before its handovers

**Found by.** A model that wrote none of the code.

**Symptom.** With zones 30 ms apart and a distant ledger member, restarts took 11 to 29 s, and ended in 13 to 55 takeovers with thousands of uncounted packets.

**Cause.** A handover starts only soon after a test commit that the standby has read. That age counted from the commit's start, so a slow round was repeated for ever.
The shutdown's timeout then ended a process that still served, without saving its accounts.

**Fix.** The age counts from the standby's confirmation, and the whole round may take 1 s. An earlier fix had added six round trips of at most 50 ms, which guessed the
ledger's distance from the standby's. The timeout restarts while a handover is due or running. A holder that does reach it stops serving 750 ms earlier, and saves its accounts.

**Cost.** A shard also returns to its preferred gateway while a commit takes up to 1 s, and stalls for that time. With a slower ledger a stopping gateway serves until a
second signal, or until systemd ends it.

**Tests.** `GatewayShutdownTest.HandoverStartsAfterASlowTestCommit`, `TimeoutRestartsWhileAHandoverIsDue` and `HolderThatReachesItsTimeoutSavesItsAccounts`;
`tests/faults/shard_roles/sigterm_between_zones_exits_before_handover.py`, whose restarts now take 2.8 to 5.2 s.
