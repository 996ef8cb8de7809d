#!/usr/bin/python3 -B
"""MON-1: `show gateways` and `status` must report a failure of the core path for as long as it lasts.

A gateway is the standby during another's drain. The router's tunnel to it goes down while its BGP session stays, and
the drain ends. --control leaves the tunnel up.
"""

from fixture.idle_gateway import IdleGatewayGroup
from fixture.runner import run_test
from fixture.system import run_command


def check_promise():
    group = IdleGatewayGroup()
    device = f"sbgeneve{group.idle_host.removeprefix('core-')}"
    return group.check_lasting_failure(lambda: run_command(f"ip link set {device} down", "router-1"))


run_test(check_promise)
