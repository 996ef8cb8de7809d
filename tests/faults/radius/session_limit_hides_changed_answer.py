#!/usr/bin/python3 -B
"""RADIUS-3, RADIUS-4 and RADIUS-10: a changed rate plan applies at the next periodic request, or after a Disconnect.

FreeRADIUS counts sessions in SQL, and the account has Simultaneous-Use := 1. Its rate changes while the site is
connected. The test waits for three periodic requests, and sends two Disconnects. With --control there is no limit.
"""

import time

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, wait_until


def check_rate():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, ["farm"], has_session_check=True)
    if not IS_CONTROL:
        server.limit_sessions("farm")
    server.add_rate_limit("farm", "1M/5M")
    group.connect_first_site("farm", settings="authorization_interval_s = 5")
    wait_until("the session is in radacct", lambda: server.run_query("SELECT * FROM radacct"), 15)
    server.run_query("UPDATE radreply SET value = '20M/100M'")
    time.sleep(16)
    for _ in range(2):
        group.apply_request("disconnect", "User-Name = farm")
        time.sleep(12)
    log_message(group.run_ctl("radius errors"))
    log_message(group.run_ctl("radius show farm"))
    log_message(server.run_query("SELECT reply, count(*) FROM radpostauth GROUP BY reply"))
    return compare_values({"down_mbps": 100}, {"down_mbps": group.get_subscriber("farm")["down_mbps"]})


run_test(check_rate)
