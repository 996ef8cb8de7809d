# A modem's routes took packets out of the bundle

**Found by** a model that wrote none of the code. With systemd-networkd, the LAN reached a modem's name server through that uplink, also while suspended, and not at all when
its line failed. An uplink in 100.64.0.0/10 hid all other sites.

**Cause.** Such routes are longer than the agent's two halves of the default route, and the forwarding block exempts every route but a default one.

**Fix.** `set_route_overrides()` mirrors the routes of the protocols `dhcp`, `ra` and `kernel` through an uplink in two tables, which lead to the device. A modem's
private network and static routes stay. `RoutesToDNS=no` in the guide would have covered one client and one option. Deleting the routes would have broken the
router's own lookups without a session.

**Limits.** Routes that a client installs as `boot` or `static` look like the administrator's. `block-lan.service` does not cover these routes before the agent starts.

**Tests.** `SiteRoutingTest.OverridesTheRoutesThatAModemHasGiven` and `ReachesOtherSitesWithinACarriersNetwork`; `dhcp_name_server_bypasses_bundle.py` and
`carrier_nat_subnet_hides_other_sites.py` in `tests/faults/agent_host`.
