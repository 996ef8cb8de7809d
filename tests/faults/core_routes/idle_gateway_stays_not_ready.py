#!/usr/bin/python3 -B
"""MON-1: `show gateways` and `status` must not report a failure of the core path that has ended.

A gateway is the standby during another's drain. Its BIRD stops, the drain ends, and BIRD starts again. The gateway then
has no shard. --control leaves BIRD running.
"""

import signal

from fixture.idle_gateway import IdleGatewayGroup
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import poll_until, run_command, wait_until


def check_promise():
    group = IdleGatewayGroup()
    host = group.idle_host
    group.fail_temporary_standby(lambda: group.signal_service(host, "bird", signal.SIGTERM))
    if not IS_CONTROL:
        group.start_service(host, "bird")
    wait_until(f"{host} has its BGP session", lambda: run_command("ip route show default", host))
    poll_until(lambda: group.read_idle_gateway()["state"] == "ready", 20, 1)
    return compare_values("ready", group.read_idle_gateway()["state"])


run_test(check_promise)
