#!/usr/bin/python3 -B
"""RADIUS-1 and RADIUS-3: a subscriber with a valid account is not suspended.

FreeRADIUS has 2,000 valid accounts in SQLite, with the packaged settings. There is no fault. The connector starts, and
asks about all subscribers at once. With --control the group has only 3 of them.
"""

import time

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius, import_subscribers
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test

NAMES = [f"site{index}" for index in range(2000)]


def check_suspensions():
    group = Group(WORK_DIRECTORY)
    SqlFreeRadius(group, NAMES)
    import_subscribers(group, NAMES[:3] if IS_CONTROL else NAMES)
    group.start_connector()
    time.sleep(20)
    print(group.run_ctl("radius status"))
    rows = group.run_ctl("subscriber list --limit 5000")["subscribers"]
    count = sum(row["suspended"] for row in rows)
    return compare_values({"suspended": 0}, {"suspended": count})


run_test(check_suspensions)
