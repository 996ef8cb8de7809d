#!/usr/bin/python3 -B
"""SUB-9 and RADIUS-4: `subscriber suspend` lasts while the subscriber's account in RADIUS stays the same.

FreeRADIUS counts sessions in SQL, and the account has Simultaneous-Use := 1. The operator suspends the connected site.
There is no fault. With --control the account has no limit.
"""

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, wait_until


def check_suspension():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, ["farm"], has_session_check=True)
    if not IS_CONTROL:
        server.limit_sessions("farm")
    group.connect_first_site("farm")
    wait_until("the session is in radacct", lambda: server.run_query("SELECT * FROM radacct"), 15)
    group.run_ctl("subscriber suspend farm")
    wait_until("the site has no service", lambda: not group.has_service("farm"), 10)
    has_service = poll_until(lambda: group.has_service("farm"), 80, interval_s=1)
    group.print_history("farm")
    return compare_values({"has service": False}, {"has service": has_service})


run_test(check_suspension)
