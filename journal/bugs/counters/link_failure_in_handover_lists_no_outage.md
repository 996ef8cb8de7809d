# A short link failure during a handover was in no outage

This bug is fixed, except for a thread that has no other shard and keeps its carrier.

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** A gateway's link to the router was down for 0.1 s during its drain. Each affected bundle lost 1 to 11 downstream
packets that were in no counter, and listed no outage.

**Cause:** No probe tests the link of a gateway that only forwards. The successor infers a failure only from a route change that takes over
175 ms, and a router that loses the carrier changes its route sooner.

**Fix:** The core port follows the kernel's notifications of its interfaces. If one has lacked its carrier since the last returned probe,
the previous holder ends its forwarding with `Refusal` in place of `ForwardingFinished`. The successor then lists an outage, as after a
failure of that holder. No format changes.

**Cost:** One `recv` per thread every 20 ms. The outage is listed even if the route had already changed.

**Second fix:** A failure behind a switch keeps the carrier. The previous holder now also sends `Refusal` if a probe of the thread's other
shards is lost or overdue. A draining gateway lost those at once, so a holder that is not draining itself keeps it as its standby for
500 ms. That lengthens a drain as much. The script failed before this fix, and passed five runs after it.

**Still open:** A thread can have no other role: in a pool of one shard, beside holders of 15c68c6, or if its handover starts late in a drain.

- A limit of 50 ms fails `ShardRoleTest.DrainedHolderHandsOverAndBecomesIdle`. The time counts from the previous holder's
  last returned probe, so a handover without loss can exceed it. It also says nothing about the link while a router uses both gateways.
- Probes of the previous holder need an address that is still routed to it. A block reserves two, and the successor needs both at that time.
  Any third one can belong to a subscriber.

**Tests:** `OutageTest.CarrierLoss*`, `IpLinkTest.ReportsWhenTheCarrierWasLastAbsent` and `link_failure_in_handover_lists_no_outage`.
The second fix has `InterruptedDrainTest.*` and `silent_link_failure_in_handover_lists_no_outage`.
`OutageTest.LinkFailsDuringTheHandoverOfTheOnlyShard` is expected to fail.
