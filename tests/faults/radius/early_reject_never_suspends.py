#!/usr/bin/python3 -B
"""RADIUS-2 and RADIUS-3: with FreeRADIUS as docs/radius.md sets it up, a rejected subscriber is suspended.

The subscriber joe@cedarlink has no account, and the policy filter_username rejects it before any other module runs.
With --control the name is joe.
"""

import time

from fixture.radius_group import FreeRadius, Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test


def check_suspension():
    name = "joe" if IS_CONTROL else "joe@cedarlink"
    group = Group(WORK_DIRECTORY)
    FreeRadius(group, "")
    group.add_subscriber(name)
    group.start_site(name)
    group.start_connector()
    time.sleep(25)
    problems = group.run_ctl("radius status")["instances"][0]["problems"]
    return compare_values(
        {"has service": False, "problems": {}}, {"has service": group.has_service(name), "problems": problems}
    )


run_test(check_suspension)
