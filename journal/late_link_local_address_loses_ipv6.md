# A host that gets its link-local address after its BGP session announces no IPv6 route

This bug is open.

**Found by:** the tester of [host_without_link_local_loses_ipv6.md](host_without_link_local_loses_ipv6.md), a model that wrote none of the code.

**How it showed:** IPv6 was enabled after BIRD had started. Every downstream IPv6 packet of that host's shards was dropped, and `status`
was healthy.

**Cause:** BIRD reads the link-local address only when a session starts. The gateway supplies a global next hop only while that address is
missing, and does not know what BIRD has read. It supplies none for separate links, because a route has one preferred source for all sessions.

**Possible fix:** Probe IPv6 too, so that such a gateway is not ready. It was not tried, and needs an IPv6 probe address in each pool block.

**Test:** `late_link_local_address_loses_ipv6`, which is expected to fail.
