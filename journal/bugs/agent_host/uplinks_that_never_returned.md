# Uplinks that never returned

**Found by** a model that wrote none of the code.

| Script in `tests/faults` | Symptom | Cause | Fix |
|---|---|---|---|
| `deprecated_ipv6_address_breaks_channel` | The channel stayed down. | Its socket was bound to `::`, and the kernel preferred another uplink's address. | An IPv6 socket is bound to an address of its own uplink, also in `enrol`. |
| `ipv4_route_with_ipv6_gateway_breaks_channel` | No service. | The uplink's table lost the gateway, which is in `RTA_VIA`. | It is read and written, also in multipath routes. |
| `lan_recipe_deletes_ipv6_default_routes` | No IPv6 uplink for up to 10 minutes. | The recipe enabled forwarding before `accept_ra = 2`. | Forwarding comes last. |

**Test.** The scripts, `PolicyRoutingTest.KeepsTheIpv6GatewayOfAnIpv4Route` and
`UplinkTest.AlternatesBetweenItsRoutableFamiliesAndUsesItsOwnDeprecatedAddress`.
