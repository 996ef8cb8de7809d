# A zone that could carry no traffic won a backbone failure

**Found by** two testers, models that wrote none of the code. With one of two zones drained, or without its core link, a failure of the backbone
stalled every site until the repair. The zone without the core also acknowledged and billed upstream packets that its router dropped.

**Cause.** The choice of a side asked only for the ledger, a gateway and the number of servers. It guessed that a member serves, and that a router
which returns probes reaches the core.

**Fix.** [`side_that_serves.md`](../../side_that_serves.md) has the options.

- `FailureDetector::can_side_serve` also needs a reached server that accepts bundles. Other sides evict last, their challenge is unqualified, and
  their members leave a qualified one unanswered.
- A router that withdraws the host's last default route while its session stays up *has lost its uplink*. Its probes count for nothing, no packet is
  written to it, and its gateway is unusable and takes no shard. The outage is listed from 3 s before.

**Result.** Real processes: a drained zone stalls nobody (19.8 of 20 s before), and a zone without the core 1.5 to 2.3 s (20 s before).

**Tests.** `ZoneWithoutServiceTest`, `PathMonitorTest.NoWriteUsesARouterThatHasLostItsUplinkAndReturnsProbes`, `Model.ShardSides`, and the random
`zones` plans. `zone_without_service_wins.py` is in `make test-long`.

**Cost.** Upstream traffic now waits if every router withdraws its default route, even where narrower routes would have carried it. A side whose
only undrained server has failed evicts it after 1.8 s instead of 250 ms.

**A hole in the first fix,** which a further tester found: with an IPv6 pool, a zone whose router's daemon had crashed or hung still won. Its sessions
were down, and its kernel's stale routes returned the probes. A gateway without its default route now counts as unusable for the choice of a side,
whatever its sessions do. It still carries its shards. `zone_without_routing_daemon_wins` shows it.
