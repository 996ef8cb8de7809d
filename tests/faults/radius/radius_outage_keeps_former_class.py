#!/usr/bin/python3 -B
"""RADIUS-7: a session that begins during a RADIUS outage has the Class of the answer for which its Start has waited.

FreeRADIUS is stopped, and two accounts get another Class. One site connects, which makes the outage known. The other
connects 10 s later, and then FreeRADIUS returns. With --control FreeRADIUS keeps running.
"""

import signal
import time

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import wait_until

NAMES = ["mill", "farm"]


def check_class():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, NAMES, has_session_check=True)
    for name in NAMES:
        server.run_query(f"INSERT INTO radreply VALUES (NULL, '{name}', 'Class', '=', 'basic')")
        group.add_subscriber(name)
    group.start_connector()
    for name in NAMES:
        group.wait_for_answer(name)
    time.sleep(3)
    if not IS_CONTROL:
        group.stop_process("freeradius", signal.SIGTERM)
    server.run_query("UPDATE radreply SET value = 'premium'")
    for name in NAMES:
        group.start_site(name)
        time.sleep(10)
    if not IS_CONTROL:
        group.start_again("freeradius")
    wait_until("the session has started", lambda: server.list_records("farm", "Start"), 30)
    classes = {bytes.fromhex(record["Class"][2:]).decode() for record in server.list_records("farm", "Start")}
    return compare_values({"premium"}, classes)


run_test(check_class)
