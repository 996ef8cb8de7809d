# A channel ignored the source address of its uplink's default route

**Found by** a model that wrote none of the code.

**Symptom.** An uplink with a management address and a leased /32 never carried a channel, and `ping -I` failed on it while the agent ran.

**Cause.** The copy of the default route in the uplink's table lacked `src`, so the kernel chose the interface's first address.

**Fix.** The copy of an IPv4 route keeps `src` if that is an address of the channel. The route for the key `gateway` takes it from the main
table's default route through the same gateway.

**Cost.** None.

**Tests.** `PolicyRoutingTest.KeepsThePreferredSourceOfARouteIfItIsTheUplinksAddress`; `tests/faults/agent_host/channel_ignores_source_of_default_route.py`.
