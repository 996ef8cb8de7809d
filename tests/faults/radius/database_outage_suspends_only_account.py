#!/usr/bin/python3 -B
"""The boundary of RADIUS-1: with one account, a failed database and a closed account give the same packets.

The subscriber is therefore suspended while FreeRADIUS cannot read its database, and resumed by the next acceptance.
With --control the database stays available.
"""

import contextlib
import sqlite3

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until


def check_states() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, ["farm"])
    group.add_subscriber("farm")
    group.start_site("farm")
    group.start_connector(settings="authorization_interval_s = 2")
    group.wait_for_answer("farm")
    with contextlib.closing(sqlite3.connect(server.database_path, timeout=20)) as database:
        if not IS_CONTROL:
            database.execute("BEGIN EXCLUSIVE")
        is_suspended = poll_until(lambda: group.run_ctl("radius show farm")["answer"] == "reject", 25, 0.5)
    has_service = poll_until(lambda: group.has_service("farm"), 30)
    return compare_values(
        {"is suspended in the outage": not IS_CONTROL, "has service afterwards": True},
        {"is suspended in the outage": is_suspended, "has service afterwards": has_service},
    )


run_test(check_states)
