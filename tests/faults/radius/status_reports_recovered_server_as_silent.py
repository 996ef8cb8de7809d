#!/usr/bin/python3 -B
"""RADIUS-2, MON-1: `status` must stop reporting a RADIUS server that has recovered.

Both of two servers are stopped. The first one is started again, and the second one 10 s later. With --control only
the first one is stopped.
"""

import time

from fixture.radius_group import Group, RadiusServer
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, poll_until, wait_until


def list_problems(group):
    return [row["message"] for row in group.run_ctl("status")["problems"] if row["code"] == "radius"]


def test_status_after_outage():
    group = Group(WORK_DIRECTORY)
    servers = [RadiusServer("10.0.0.10"), RadiusServer("10.0.0.11")]
    group.add_subscriber("farm")
    group.start_site("farm")
    group.start_connector(
        server_addresses=["10.0.0.10", "10.0.0.11"], settings="authorization_interval_s = 2\ninterim_interval_s = 2"
    )
    wait_until("the session has started", lambda: servers[0].list_records("farm", "Start"), 30)
    stopped_servers = servers[:1] if IS_CONTROL else servers
    for server in stopped_servers:
        server.stop_server()
    time.sleep(12)
    log_message(f"during the outage: {wait_until('a problem is reported', lambda: list_problems(group), 30)}")
    for server in stopped_servers:
        server.start_server()
        time.sleep(10)
    poll_until(lambda: not list_problems(group), 90, interval_s=2)
    log_message(f"after the outage: {list_problems(group)}")
    return compare_values({"problem_count": 0}, {"problem_count": len(list_problems(group))})


run_test(test_status_after_outage)
