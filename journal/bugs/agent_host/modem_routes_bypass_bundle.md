# A modem's routes took packets out of the bundle

**Found by** a model that wrote none of the code. With systemd-networkd, the LAN reached a modem's name server through that uplink, also while suspended, and not at all when
its line failed. An uplink in 100.64.0.0/10 hid all other sites.

**Cause.** Such routes are longer than the agent's two halves of the default route, and the forwarding block exempts every route but a default one.

**Fix.** `set_route_overrides()` mirrors the routes of the protocols `dhcp`, `ra` and `kernel` through an uplink in two tables, which lead to the device. A modem's
private network and static routes stay. `RoutesToDNS=no` in the guide would have covered one client and one option. Deleting the routes would have broken the
router's own lookups without a session.

**A regression of that fix.** Another such model put a routed prefix and the site's /64 on the uplink of a one-port router. Their `kernel` routes were overridden too,
so packets for the hosts went back into the device. The agent does not know its routed prefixes, and some DHCP clients add permanent addresses, so neither can decide. A `kernel`
route now stays unless it expires, or contains the subscriber's address or a modem: a channel's `gateway`, or the next hop of a default or learned route. The cost is that the LAN
reaches an uplink's network directly if that is permanent and has no next hop in it, as in release 0.4.0. The tests are `SiteRoutingTest.ReachesTheSitesHostsOnAnUplinksPort`,
`OverridesAModemsPublicNetworks` and `routed_prefix_on_uplink_port_gets_no_packets.py`.

**Limits.** Routes that a client installs as `boot` or `static` look like the administrator's. `block-lan.service` does not cover these routes before the agent starts.

**Tests.** `SiteRoutingTest.OverridesTheRoutesThatAModemHasGiven` and `ReachesOtherSitesWithinACarriersNetwork`; `dhcp_name_server_bypasses_bundle.py` and
`carrier_nat_subnet_hides_other_sites.py` in `tests/faults/agent_host`.
