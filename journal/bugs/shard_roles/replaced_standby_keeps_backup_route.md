# A replaced standby without the ledger keeps its backup route

**Found by.** A model that wrote none of the code.

**How it showed.** One host lost the ledger's client port, and later another gateway crashed. A site lost 0.5 s of downstream
packets, which were in no counter 10 s later. With the port reachable it lost under 50 ms.

**Cause.** Read, not traced. After a refusal, `Shard::get_announcement()` withdraws only the standby's probe address. The router
prefers the backup route with the lowest gateway id, so the new standby queues nothing. The former one drops the packets, and
reports them to the crashed holder of its stale record. The witnesses return its counts only once it is silent.

**Fix.** A refused standby without the ledger withdraws all routes of the shard. So does one without a replica, which had kept even its
probe address.

**Cost.** If the holder fails before the next standby has a replica, the router drops the packets. They are within the listed outage.

**Not covered.** A replaced standby that reaches neither the ledger nor the holder gets no refusal.

**Tests.** `ShardLeaseTest.ReplacedStandbyWithoutTheLedgerWithdrawsAllRoutes`; `tests/faults/shard_roles/replaced_standby_keeps_backup_route.py`.
