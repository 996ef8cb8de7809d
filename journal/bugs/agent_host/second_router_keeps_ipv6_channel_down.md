# An IPv6 channel stays on a second router after its modem has returned

**Found by** a model that wrote none of the code. It was a regression of b4312786.

**Symptom.** An uplink's link had a modem with the preference high, and a router without a line with the preference low. After the
modem had been unreachable for 90 s, the channel stayed down for the 60 s observed.

**Cause.** The uplink's table put the unresolved modem last. No packet went to it, so nothing resolved it before its next
advertisement. The order also ignored the advertised preference.

**Fix.** `PolicyRouting::poll` starts the resolution of each unresolved router, with `NTF_USE`. Resolved routers with one metric are
ordered by their preference.

**Cost.** About one neighbour solicitation a second on the uplink's link, while one of two such routers is unreachable.

**Tests.** `PolicyRoutingTest.SolicitsAnUnresolvedIpv6RouterAndSelectsItByItsPreference` and
`tests/faults/agent_host/second_router_keeps_ipv6_channel_down.py`.
