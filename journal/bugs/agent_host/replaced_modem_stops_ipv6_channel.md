# An IPv6 channel stays down after its modem is replaced

**Found by** a model that wrote none of the code.

**Symptom.** A modem with another MAC address advertised the same prefix. The channel stayed down while the former modem's route
had 1,735 s left, although the uplink worked without the agent.

**Cause.** The uplink's table had only the first default route of the interface, so the kernel could not skip the unreachable
router.

**Fix.** `plan_alternative_routes` copies the interface's other IPv6 default routes with increasing metrics. That alone fails with
IPv6 forwarding on, as in the LAN recipe, because Linux then ignores the reachability of routers. Among routers with the same
metric, the agent therefore puts first one that the neighbour table has resolved.

**Limit.** With forwarding on, a lower metric wins even if its router is unreachable, as it does without the agent.

**Cost.** While an interface has two such routers, the agent reads the neighbour table once a second.

**Tests.** `PolicyRoutingTest.CopiesEveryIpv6DefaultRouteOfAnUplinkWithoutTheKeyGateway`,
`PolicyRoutingTest.PrefersTheResolvedOneOfTwoIpv6RoutersWithTheSameMetric`, `tests/faults/agent_host/replaced_modem_stops_channel.py replaced_modem_stops_ipv6_channel`
and `tests/faults/agent_host/replaced_modem_stops_channel.py replaced_modem_stops_forwarding_router`.
