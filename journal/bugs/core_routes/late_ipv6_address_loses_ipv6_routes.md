# A host that gets its IPv6 address late announces no IPv6 route

**Found by.** A model that wrote none of the code.

**Symptom.** A host on a shared network gets its global IPv6 address after its BGP session has started. It takes its shards back, and
no downstream IPv6 packet of theirs arrives. `status` is healthy.

**Cause.** Read, not traced. BIRD selects the IPv6 next hop once, when a session starts. The fix of
[reboot_loses_ipv6_routes.md](reboot_loses_ipv6_routes.md) covers a tentative address, but not a missing one.

**Fix.** Every session of a host or router uses the link-local next hop, as [separate links](separate_links_lose_ipv6.md) did. The kernel
assigns that address when the link comes up.

**Cost.** A router without BIRD must now accept such a next hop on a shared network too. `birdc configure` interrupts no flow, and a
running session keeps its global next hop until it restarts. A link that has no IPv6 address at all when its session starts, not even a
link-local one, still has no next hop.

**Tests.** `tests/faults/core_routes/late_ipv6_address_loses_ipv6_routes.py`. `InitTest.UsesLinkLocalNextHopsInEverySession` replaces the test that
required global next hops on a shared network.
