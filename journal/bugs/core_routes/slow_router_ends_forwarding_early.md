# A handover loses packets while a slow router applies the successor's earlier withdrawal

**Found by.** A model that wrote none of the code.

**How it showed.** With BGP updates delayed by 1.2 s, the standby was drained and undrained, and the holder got SIGTERM.
0.3 to 0.5 s of downstream packets were lost.

**Cause.** Read, not traced. The standby's probes still return over the route that it has withdrawn, so the handover starts. When the
withdrawal applies, the successor's path is down, and `HolderLink::poll()` ends the forwarding. The router still sends the
packets to the previous holder.

**Fix.** No planned handover to a thread starts for 1.65 s after it has lost its last probe address. By then its probes show the
withdrawal. The same holds after its start, because the router may still have the routes of an earlier process. Meanwhile the standby
confirms no revision of the record, so the wire format is unchanged.

**Option that lost.** Reporting no stable path would also delay the handover of a holder that has failed.

**Cost.** A drain can start up to 1.65 s later. The holder serves meanwhile, and repeats its test commit every 250 ms.

**Not covered.** A thread that loses and regains one shard's probe address while it keeps another's does not wait.

**Tests.** `ShardLeaseTest.PlannedHandoverWaits*`, `ShardLeaseTest.HolderWithoutAPathDoesNotWaitForTheStandbysWithdrawal`;
`tests/faults/core_routes/slow_router_loses_packets_in_shutdown.py slow_router_ends_forwarding_early`.
