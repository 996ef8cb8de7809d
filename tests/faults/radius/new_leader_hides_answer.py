#!/usr/bin/python3 -B
"""RADIUS-3 and RADIUS-4: with a session limit, a site that connects during a change of the leader gets its rate plan.

The rates of 18 offline accounts with Simultaneous-Use := 1 change, and their sites connect right after the leader is
killed. There are 300 other accounts, and FreeRADIUS answers throughout. With --control the leader keeps running.
"""

import time

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius, import_subscribers
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, wait_until

NAMES = [f"farm{index}" for index in range(18)]
OTHER_NAMES = [f"other{index}" for index in range(300)]


def check_rates():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, NAMES + OTHER_NAMES, has_session_check=True)
    import_subscribers(group, OTHER_NAMES)
    server.add_limited_subscribers(NAMES)
    group.start_connector()
    for name in NAMES:
        group.wait_for_answer(name)
    group.start_connector("radius-2", "10.0.0.22")
    time.sleep(5)
    server.run_query("UPDATE radreply SET value = '20M/100M'")
    if not IS_CONTROL:
        group.stop_process("radius-1")
    for name in NAMES:
        group.start_site(name)

    def list_unchanged_names():
        rows = group.run_ctl("subscriber list")["subscribers"]
        return [row["name"] for row in rows if row["name"] in NAMES and row["down_mbps"] != 100]

    wait_until("every session is in radacct", lambda: len(server.run_query("SELECT 1 FROM radacct")) == len(NAMES), 30)
    poll_until(lambda: not list_unchanged_names(), 70, 1)
    return compare_values([], list_unchanged_names())


run_test(check_rates)
