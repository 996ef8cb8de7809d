#!/usr/bin/python3 -B
"""RADIUS-3: a rejected subscriber is asked about every minute, and "suspended within seconds".

Debian's FreeRADIUS rejects 6,000 subscribers, after its default reject_delay of 1 s, and accepts one.
With --control reject_delay is 0.
"""

import time

from fixture.radius_group import FreeRadius, Group
from fixture.radius_sql import import_subscribers, restart_server
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import run_command

NAMES = [f"site{index}" for index in range(6000)]


def check_suspensions():
    group = Group(WORK_DIRECTORY)
    server = FreeRadius(group, 'farm Cleartext-Password := "farm"\n')
    if IS_CONTROL:
        run_command(["sed", "-i", "s/reject_delay = 1/reject_delay = 0/", server.directory / "radiusd.conf"])
        restart_server(server)
    import_subscribers(group, [*NAMES, "farm"])
    group.start_connector()
    time.sleep(60)
    print(group.run_ctl("radius status"))
    rows = group.run_ctl("subscriber list --limit 9000")["subscribers"]
    return compare_values({"suspended": len(NAMES)}, {"suspended": sum(row["suspended"] for row in rows)})


run_test(check_suspensions)
