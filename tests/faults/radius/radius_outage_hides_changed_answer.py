#!/usr/bin/python3 -B
"""RADIUS-3 and RADIUS-4: with a session limit, a changed rate plan applies when the session ends.

Six accounts have Simultaneous-Use := 1. FreeRADIUS is stopped, their rates change, their agents restart, and FreeRADIUS
starts again. With --control it starts again before the agents restart.
"""

import signal
import time

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, poll_until, wait_until

NAMES = [f"farm{index}" for index in range(6)]


def check_rates():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, NAMES, has_session_check=True)
    server.add_limited_subscribers(NAMES)
    group.start_connector()
    for name in NAMES:
        group.wait_for_answer(name)
        group.start_site(name)

    def count_sessions():
        return server.run_query("SELECT count(*) FROM radacct")[0][0]

    def list_rates():
        return [row["down_mbps"] for row in group.run_ctl("subscriber list")["subscribers"]]

    wait_until("every session is in radacct", lambda: count_sessions() == len(NAMES), 15)
    group.stop_process("freeradius", signal.SIGTERM)
    server.run_query("UPDATE radreply SET value = '20M/100M'")
    if IS_CONTROL:
        time.sleep(10)
        group.start_again("freeradius")
        time.sleep(3)
    for name in NAMES:
        group.stop_process(f"agent-{name}", signal.SIGTERM)
        group.start_again(f"agent-{name}")
        time.sleep(0.4)
    if not IS_CONTROL:
        time.sleep(8)
        group.start_again("freeradius")
    wait_until("every new session is in radacct", lambda: count_sessions() >= 2 * len(NAMES), 30)
    poll_until(lambda: set(list_rates()) == {100}, 70, 1)
    log_message(f"problems: {group.run_ctl('radius status')['instances'][0]['problems']}")
    return compare_values([100] * len(NAMES), list_rates())


run_test(check_rates)
