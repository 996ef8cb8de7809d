# A second global address replaces a working IPv6 next hop

**Found by.** A model that wrote none of the code.

**Symptom.** A holder without a link-local address got a second global address, outside the router's prefix. Every downstream IPv6 packet
of its shards was dropped, and `status` was healthy. 15c68c6 lost none.

**Cause.** The [fix for such hosts](host_without_link_local_loses_ipv6.md) announced the kernel's source address, which is the newest one.

**Fix.** A process keeps its next hop while the host has that address.

**Cost.** An address that moves to another interface of the host stays the next hop.

**Fixed later.** [A restart](restart_with_second_global_address_loses_ipv6.md) selected the newest address.

**Tests.** `tests/faults/core_routes/missing_link_local_address_loses_ipv6.py second_global_address_loses_ipv6`; `RouteAnnouncerTest.Ipv6RoutesHaveAGlobalSourceOnlyWithoutALinkLocalAddress`.
