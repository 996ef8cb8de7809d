# An agent's default route breaks the uplinks of a second agent

**Found by** a model that wrote none of the code. By reading, it is a regression of b1ea0e3, and 15c68c6 does not have it.
That release was not run.

**Symptom.** Two agents ran on one router, each with its own uplink, device and tables. Once the first had the route `0.0.0.0/0`,
the second's uplink answered no ping. With `rp_filter = 1`, the second agent also had no service.

**Cause.** `split_default_routes` in `site_interface.cpp` installs `0.0.0.0/1` and `128.0.0.0/1`. `PolicyRouting::plan_tables` skips
only default routes and those of its own device and uplinks, so the other agent copies both halves as throw routes. They hide
the default route of its uplink's table.

**Fix.** `plan_tables` also skips another interface's routes with a prefix length of 1, in both address families.

**Cost.** Packets from an uplink's address now bypass the /1 routes of any other program too, such as a VPN client, as they
already bypassed its default route.

**Test.** `PolicyRoutingTest.IgnoresTheSplitDefaultRoutesOfAnotherAgent`, and
`tests/faults/agent_host/second_agent_loses_its_uplink.py`. Its option `--release-agent` runs the agents of 15c68c6.
