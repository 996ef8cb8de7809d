#!/usr/bin/python3 -B
"""RADIUS-3 and RADIUS-4: a changed rate plan applies at the next periodic request, also with Simultaneous-Use := 1.

FreeRADIUS rejects each request while it counts the site's own session. With --control the account has no limit.
"""

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, wait_until


def check_rate():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, ["farm"], has_session_check=True)
    if not IS_CONTROL:
        server.limit_sessions("farm")
    group.connect_first_site("farm", settings="authorization_interval_s = 2")
    wait_until("the session is in radacct", lambda: server.run_query("SELECT * FROM radacct"), 15)
    server.add_rate_limit("farm", "20M/100M")
    poll_until(lambda: group.get_subscriber("farm")["down_mbps"] == 100, 8, interval_s=1)
    return compare_values({"down_mbps": 100}, {"down_mbps": group.get_subscriber("farm")["down_mbps"]})


run_test(check_rate)
