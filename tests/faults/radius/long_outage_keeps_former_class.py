#!/usr/bin/python3 -B
"""RADIUS-7: a session that begins in an outage gets the Class of its answer, however long the outage lasts.

One site is connected when the server becomes silent for about 100 s. A second account gets another Class, and its site
connects. With --control the outage lasts about 20 s.
"""

import time

from fixture.radius_group import Group, RadiusServer, encode_class
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import wait_until

# An Interim-Update is due after 2 s, and fails after 6 s.
DETECTION_TIME_S = 10
# From the start of the second site.
OUTAGE_TIME_S = 10 if IS_CONTROL else 90


def check_class() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    server.default_answer = encode_class("basic")
    for name in ("farm", "mill"):
        group.add_subscriber(name)
    group.start_connector(settings="interim_interval_s = 2")
    group.wait_for_answer("farm")
    group.start_site("mill")
    wait_until("the other session has started", lambda: server.list_records("mill", "Start"))
    server.is_silent = True
    server.default_answer = encode_class("premium")
    time.sleep(DETECTION_TIME_S)
    group.start_site("farm")
    time.sleep(OUTAGE_TIME_S)
    server.is_silent = False
    starts = wait_until("the session has started", lambda: server.list_records("farm", "Start"), 30)
    return compare_values({"Class": ["premium"]}, {"Class": starts[0]["classes"]})


run_test(check_class)
