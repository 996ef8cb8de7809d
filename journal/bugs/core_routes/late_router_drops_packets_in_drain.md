# A handover dropped the packets of a router that followed late

**Found by** CI: `drain_reorders_packets` lost one burst in three of a site's four flows, as queue drops. It repeated on a busy machine.

**Cause.** The successor reported the route change at its first packet from the core, and the previous holder stopped forwarding 50 ms
after its last one. That left 10 ms of slack, because both gateways prefer themselves for 40 ms and the routers spread the flows over
both. A route change waits for the kernel's RTNL lock, which took 50 to 500 ms beside other tests. What then reached the previous
holder was dropped. MAINT-1 allows the router 1.5 s.

**Fix.**

- The successor reports the change when its route probes have returned from every working router, or 1.5 s after the first packet.
- The routers' files give each gateway its own MED, as they did with Geneve. A router then uses one gateway, so one probe stands for all
  flows. Routes from another router get the highest MED. Otherwise two routers could select each other when the previous holder yields.
- The longer wait first reordered flows that returned to the previous holder. `PacketQueue` now drops a flow's queued packets if the
  oldest precedes a forwarded one by over 300 ms.

**Not used.** Forwarding after the successor has released its queue would need the order of each flow on the packet path. Busy loops of
idle priority cut the test machine's steal time from 30% to 3%, but not its longest pauses of about 120 ms.

**Cost.** Downstream packets wait for the last router. The stream format is unchanged.

**Tests.** `ShardRoleTest.PreviousHolderForwardsUntilEveryRouterHasChangedItsRoute`, `ForwardingEndsIfARouterNeverChangesItsRoute` and
`NewHolderDropsThePacketsOfAFlowThatReturnedToThePreviousHolder`. `tests/faults/core_routes/late_router_disturbs_drain.py late_router_drops_packets_in_drain` lost 395 packets
before the fix, and none after it.
