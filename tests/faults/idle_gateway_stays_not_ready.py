#!/usr/bin/python3 -B
"""MON-1: `show gateways` and `status` must not report a failure of the core path that has ended.

A gateway is the standby during another's drain. Its BIRD stops, the drain ends, and BIRD starts again. The gateway then
has no shard. --control leaves BIRD running.
"""

import signal
import time

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.single_shard import SingleShardGroup
from fixture.system import poll_until, run_command, wait_until


def check_promise():
    group = SingleShardGroup()
    host = group.idle_host

    def read_gateway():
        return next(row for row in group.run_ctl("show", "gateways")["gateways"] if row["name"] == f"{host}-gateway")

    group.run_ctl("drain", f"{group.standby_host}-gateway")
    wait_until(f"{host} is the standby", lambda: read_gateway()["standby_for"])
    if not IS_CONTROL:
        group.signal_service(host, "bird", signal.SIGTERM)
    time.sleep(2)
    group.run_ctl("undrain", f"{group.standby_host}-gateway")
    wait_until(f"{host} is no standby", lambda: not read_gateway()["standby_for"])
    if not IS_CONTROL:
        group.start_service(host, "bird")
    wait_until(f"{host} has its BGP session", lambda: run_command("ip route show default", host))
    poll_until(lambda: read_gateway()["state"] == "ready", 20, 1)
    return compare_values("ready", read_gateway()["state"])


run_test(check_promise)
