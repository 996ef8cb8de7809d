#!/usr/bin/python3 -B
"""RADIUS-1: "A RADIUS outage therefore locks nobody out."

FreeRADIUS counts sessions in SQL, and the account has Simultaneous-Use := 1. Its accounting port drops all requests.
The site loses power for longer than idle_timeout_s, and dials again. With --control accounting works.
"""

import time

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, run_command, wait_until


def check_service():
    group = Group(WORK_DIRECTORY, "idle_timeout_s = 10")
    server = SqlFreeRadius(group, ["farm"], has_session_check=True)
    server.limit_sessions("farm")
    group.connect_first_site("farm")
    wait_until("the session is in radacct", lambda: server.run_query("SELECT * FROM radacct"), 15)
    if not IS_CONTROL:
        run_command("nft 'table ip test { chain input { type filter hook input priority 0; udp dport 1813 drop; }; }'")
    group.stop_process("agent-farm")
    time.sleep(30)
    group.start_again("agent-farm")
    has_service = poll_until(lambda: group.has_service("farm"), 70, interval_s=1)
    group.print_history("farm")
    return compare_values({"has service": True}, {"has service": has_service})


run_test(check_service)
