#!/usr/bin/python3 -B
"""RADIUS-3 and RADIUS-6: the only session of an account with Simultaneous-Use := 1 continues.

FreeRADIUS counts sessions in SQL. The connector restarts once. With --control the account has no limit.
"""

import signal
import time

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import wait_until


def check_service():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, ["farm"], has_session_check=True)
    if not IS_CONTROL:
        server.run_query(
            "INSERT INTO radcheck (username, attribute, op, value) VALUES ('farm', 'Simultaneous-Use', ':=', '1')"
        )
    group.connect_first_site("farm")
    wait_until("the session is in radacct", lambda: server.run_query("SELECT * FROM radacct"), 15)
    wait_until("the site has service", lambda: group.has_service("farm"), 10)
    group.stop_process("radius-1", signal.SIGTERM)
    group.start_again("radius-1")
    time.sleep(12)
    group.print_history("farm")
    print(server.run_query("SELECT acctsessionid, acctstoptime, acctterminatecause, acctinputoctets FROM radacct"))
    return compare_values({"has service": True}, {"has service": group.has_service("farm")})


run_test(check_service)
