#!/usr/bin/python3 -B
"""RADIUS-1: a server that is set up as in step 1 of docs/radius.md suspends nobody while its database fails.

FreeRADIUS can read its SQL database but cannot write to it, as with a full disk, a read-only replica or the lock of a
backup. With --control the database is not locked.
"""

import contextlib
import sqlite3

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, poll_until


def check_service():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, ["farm"])
    group.add_subscriber("farm")
    group.start_site("farm")
    group.start_connector(settings="authorization_interval_s = 3")
    group.wait_for_answer("farm")
    with contextlib.closing(sqlite3.connect(server.database_path, timeout=20)) as database:
        if not IS_CONTROL:
            database.execute("BEGIN IMMEDIATE")
        log_message("waiting for a suspension")
        poll_until(lambda: group.get_state("farm") == "suspended", 25, 0.5)
        log_message(group.run_ctl("radius show farm"))
        poll_until(lambda: not group.has_service("farm"), 2)
        return compare_values(
            {"state": "active", "has service": True},
            {"state": group.get_state("farm"), "has service": group.has_service("farm")},
        )


run_test(check_service)
