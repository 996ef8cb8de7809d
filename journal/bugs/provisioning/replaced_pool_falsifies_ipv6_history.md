# A replaced pool falsified the history of IPv6 addresses

Found by two models that wrote none of the code, while they gave a pool longer prefixes.

**Symptom.** After `pool remove`, `address history` knew no holder of the pool's IPv6 addresses. After the pool was added again with `--ipv6-length 56`, it named another subscriber as certain.

**Cause.** An event had only the IPv4 address, and a query derived the IPv6 prefix from the present pools.

**Fix.** An event records the IPv6 prefix. The pools, including the removed ones, only say which addresses to read. A restore kept one pool per IPv4 prefix, and now also keeps the replaced ones.
An event of an earlier release is certain if all pools that have had its address agree, or if its subscriber still has the address. Otherwise it is listed as uncertain for each candidate.
Keys of their own for IPv6 were rejected: they would double the history, and earlier releases would take them for routed prefixes.

**Cost.** About 25 bytes per event. A restore by release 0.4.0 has dropped the replaced pools, whose IPv6 addresses then lead to no event; the audit log still makes the other answers uncertain.

**Tests.** `ReplacedPoolTest.*`, `ReplacedPoolRestore.KeepsTheHistoryOfItsIpv6Prefix`, `Faults.removed_pool_falsifies_ipv6_history`.
