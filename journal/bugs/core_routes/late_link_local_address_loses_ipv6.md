# A host that gets its link-local address after its BGP session announces no IPv6 route

This bug is fixed only for a process that runs when the address appears.

**Found by:** the tester of [host_without_link_local_loses_ipv6.md](host_without_link_local_loses_ipv6.md), a model that wrote none of the code.

**How it showed:** IPv6 was enabled after BIRD had started. Every downstream IPv6 packet of that host's shards was dropped, and `status`
was healthy.

**Cause:** BIRD reads the link-local address only when a session starts. The gateway supplied a global next hop only while that address was
missing.

**Fix:** If the link has a BGP connection when its link-local address appears, a gateway or server continues to supply a global next hop.
The routers must have [confirmed](restart_with_second_global_address_loses_ipv6.md) it, because BIRD may know the link-local address from
an earlier time, and an unreachable global one would then replace a next hop that works.

**Options that lost:** Neither was built. Always supplying the link-local address would change the next hop's encoding for every host, which
could not be tested with routers other than BIRD. Resetting the sessions would lose IPv4 packets.

**Cost:** The process keeps the global next hop even after BIRD has restarted.

**Still open:** A process that starts after the address cannot tell that the session is older, because the kernel reports no age of a
connection. A separate link gets no next hop, because a route has one preferred source for all sessions. IPv6 path probes would show both.
They were not tried, and need an IPv6 probe address in each pool block.

**Tests:** `late_link_local_address_loses_ipv6` and `NextHopSelectorTest.*Session*`. `restart_after_late_link_local_address_loses_ipv6` failed
until [planned_next_hops.md](../../planned_next_hops.md) replaced this fix.
