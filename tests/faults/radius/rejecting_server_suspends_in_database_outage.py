#!/usr/bin/python3 -B
"""RADIUS-1 and RADIUS-3: an outage of the RADIUS database locks nobody out, and a closed account is still suspended.

Debian's FreeRADIUS rejects every request while it cannot read its database, and while it cannot write to it. Each lasts
for 25 s. Then one of the two accounts is closed. With --control the database stays available.
"""

import contextlib
import sqlite3

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until

NAMES = ["farm", "mill"]
LOCKS = {"unreadable": "BEGIN EXCLUSIVE", "unwritable": "BEGIN IMMEDIATE"}


def check_suspensions() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, NAMES)
    for name in NAMES:
        group.add_subscriber(name)
    group.start_site("farm")
    group.start_connector(settings="authorization_interval_s = 2")

    def list_suspended_names() -> list[str]:
        return [row["name"] for row in group.run_ctl("subscriber list")["subscribers"] if row["suspended"]]

    for name in NAMES:
        group.wait_for_answer(name)
    results = {}
    for case, statement in LOCKS.items():
        with contextlib.closing(sqlite3.connect(server.database_path, timeout=20)) as database:
            if not IS_CONTROL:
                database.execute(statement)
            results[case] = poll_until(list_suspended_names, 25, 0.5), group.has_service("farm")
    server.run_query("DELETE FROM radcheck WHERE username = 'mill'")
    results["closed"] = poll_until(list_suspended_names, 25, 0.5), group.has_service("farm")
    return compare_values({"unreadable": ([], True), "unwritable": ([], True), "closed": (["mill"], True)}, results)


run_test(check_suspensions)
