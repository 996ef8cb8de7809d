# The bundle's default route kept an uplink from returning

**Found by** a model that wrote none of the code, with `tests/faults/agent_host/uplink_without_metric_never_returns.py`.

**Symptom.** After a new DHCP lease, an uplink without a route metric had no default route, and its channel never returned.

**Cause.** The bundle's default route had the metric 0 too, so the DHCP script's `ip route add default` failed with `EEXIST`.

**Fix.** The agent installs `0.0.0.0/1` and `128.0.0.0/1`. No metric can both precede 0 and differ from it. IPv6 gets the halves too,
because they pass the forwarding block, and keeps `::/0` with its unique metric of 1.

**Test.** `SiteRoutingTest.LeavesTheDefaultRouteToTheUplinks`, and the script.

**Cost.** `ip -4 route show default` no longer lists the bundle.
