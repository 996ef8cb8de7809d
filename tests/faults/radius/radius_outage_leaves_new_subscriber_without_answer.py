#!/usr/bin/python3 -B
"""RADIUS-3 and RADIUS-4: with a session limit, a subscriber that is added during an outage gets its rate plan.

Six accounts have Simultaneous-Use := 1. Their subscribers are added and connect while FreeRADIUS is stopped, for longer
than a Start waits for the first answer. With --control FreeRADIUS keeps running.
"""

import signal
import time

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, wait_until

NAMES = [f"farm{index}" for index in range(6)]


def check_rates():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, NAMES, has_session_check=True)
    group.start_connector()
    time.sleep(8)
    if not IS_CONTROL:
        group.stop_process("freeradius", signal.SIGTERM)
    for name in NAMES:
        server.limit_sessions(name)
        server.add_rate_limit(name, "1M/5M")
        group.add_subscriber(name)
        group.start_site(name)
        time.sleep(0.3)
    time.sleep(25)
    if not IS_CONTROL:
        group.start_again("freeradius")

    def count_sessions():
        return server.run_query("SELECT count(*) FROM radacct")[0][0]

    def list_rates():
        return [row["down_mbps"] for row in group.run_ctl("subscriber list")["subscribers"]]

    wait_until("every session is in radacct", lambda: count_sessions() >= len(NAMES), 30)
    poll_until(lambda: set(list_rates()) == {5}, 30, 1)
    return compare_values([5] * len(NAMES), list_rates())


run_test(check_rates)
