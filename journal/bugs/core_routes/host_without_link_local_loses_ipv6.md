# A host without a link-local address announces no IPv6 route

**Found by:** a tester, a model that wrote none of the code, on real processes.

**How it showed:** A host had a global IPv6 address and no link-local one. Every downstream IPv6 packet of its shards was dropped,
and `status` was healthy. That host worked before the fix of `late_ipv6_address_loses_ipv6_routes`. The same loss showed when BIRD
started while IPv6 was disabled, and IPv6 was enabled afterwards.

**Cause:** Read, not traced. `routing_files.cpp` makes every session use the link-local next hop, so BIRD has none. The probes
test only IPv4.

**Fix:** While its private interface has no link-local address, a gateway or server gives its IPv6 routes that interface's global address as
their preferred source. The host's export filter announces it as the next hop. A host with a link-local address announces what it did before.

**Options that lost:** Neither was built. Always announcing the global address fails at a router that lacks that prefix when the route
arrives. A link-local address that the gateway adds comes too late if BIRD starts first.

**Cost:** The process checks the address every 100 ms, and removes and adds each IPv6 route when it changes.

**Still open:** [late_link_local_address_loses_ipv6.md](late_link_local_address_loses_ipv6.md).

**Tests:** `host_without_link_local_loses_ipv6`, `RouteAnnouncerTest.Ipv6RoutesHaveAGlobalSourceOnlyWithoutALinkLocalAddress` and
`InitTest.UsesThePreferredSourceAsTheNextHopOnlyOnThePrivateNetwork`.
