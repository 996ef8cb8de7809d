# A restarted gateway selects an IPv6 next hop that the router cannot reach

**Found by.** The developer of the [fix for a second global address](second_global_address_loses_ipv6.md), on real processes.

**Symptom.** A host without a link-local address got a second global address, outside the router's prefix, and its gateway restarted.
299 of 299 downstream IPv6 packets were lost, and `status` was healthy. It was a regression: 15c68c6 loses none, because BIRD selects the
next hop there and has not restarted.

**Cause.** A new process selected the newest global address, and did not know the router's prefix.

**Fix.** A gateway or server without a link-local address sends an echo request from each global address to the Ethernet address of each
BGP peer on that link. It selects an address to which every peer has replied from the same prefix. Without replies it selects as before.

**Options that lost.** Neither was built. The oldest address fails on a host that got the router's prefix last. A request to all routers
is also answered by a router without BGP, such as the one that has advertised the second prefix.

**Cost.** Such a host sends the requests once a second until an address is confirmed. The first 100 ms of a process, and up to 1.1 s of its
first session, can have the wrong next hop. A host whose link-local address precedes its sessions sends nothing.

**Not covered.** The newest address stays if a router ignores echo requests to ff02::1, if the host's firewall drops the replies, or if the
sessions use another port than 179.

**Tests.** `tests/faults/core_routes/missing_link_local_address_loses_ipv6.py restart_with_second_global_address_loses_ipv6`; `NextHopSelectorTest.SelectsTheAddressInTheRoutersPrefix`.
