# An IPv6 channel ignores the source address of its default route

**Found by** a model that wrote none of the code.

**Symptom.** An uplink had two global addresses, and its default route named the routed one. The channel stayed `joining`, and `ping -I`
failed on the uplink while the agent ran.

**Cause.** `UplinkTable::add_route` (src/agent/daemon/policy_routing.cpp) keeps `src` only for IPv4. `find_ipv6_source` asks the kernel,
which uses that copy and selects the other address.

**Fix.** The copy keeps `src` for IPv6 too.

**Tests.** `PolicyRoutingTest.KeepsThePreferredSourceOfAnIpv6Route` and
`tests/faults/agent_host/ipv6_channel_ignores_source_of_default_route.py`.
