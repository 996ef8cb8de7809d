#!/usr/bin/python3 -B
"""RADIUS-1: "A RADIUS outage therefore locks nobody out."

FreeRADIUS has its accounts in SQL. The database is unavailable for 6 s (an exclusive lock), which includes one periodic
authorization. With --control it stays available.
"""

import sqlite3
import time

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import wait_until

NAMES = ["farm", "barn", "mill"]


def check_service():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, NAMES)
    for name in NAMES:
        group.add_subscriber(name)
        group.start_site(name)
    group.start_connector(settings="authorization_interval_s = 20")
    for name in NAMES:
        group.wait_for_answer(name)
    start_time = time.monotonic()
    wait_until("all sites have service", lambda: all(map(group.has_service, NAMES)), 10)
    time.sleep(start_time + 17 - time.monotonic())
    database = sqlite3.connect(server.database_path)
    if not IS_CONTROL:
        database.execute("BEGIN EXCLUSIVE")
    time.sleep(6)
    database.close()
    time.sleep(5)
    names = [name for name in NAMES if not group.has_service(name)]
    group.print_history("farm")
    return compare_values({"sites without service": []}, {"sites without service": names})


run_test(check_service)
