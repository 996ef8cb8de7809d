# An uplink's IPv6 route loses its source when the address is added again

**Found by** a model that wrote none of the code.

**Symptom.** One `ip -batch` deleted and added the source address, and replaced the main route. The uplink's table lost `src`, and
the channel did not return from the next outage.

**Cause.** The kernel clears `src` in the IPv6 routes of a deleted address. The agent's plan was unchanged, and adding the route
again gave EEXIST.

**Fix.** Each refresh removes the copies whose source the kernel has cleared, and then adds them again.

**Tests.** `PolicyRoutingTest.RestoresThePreferredSourceOfAReaddedIpv6Address` and
`tests/faults/agent_host/readded_ipv6_address_loses_route_source.py`.
