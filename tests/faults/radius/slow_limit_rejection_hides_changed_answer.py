#!/usr/bin/python3 -B
"""RADIUS-4 and RADIUS-10: with a session limit, a changed rate plan applies after a Disconnect.

The account has Simultaneous-Use := 1, and FreeRADIUS has reject_delay = 3. With --control it has the default of 1.
"""

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius, restart_server
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, run_command, wait_until


def check_rate():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, ["farm"], has_session_check=True)
    if not IS_CONTROL:
        run_command(["sed", "-i", "s/reject_delay = 1/reject_delay = 3/", server.directory / "radiusd.conf"])
        restart_server(server)
    server.limit_sessions("farm")
    server.add_rate_limit("farm", "1M/5M")
    group.connect_first_site("farm")
    wait_until("the session is in radacct", lambda: server.run_query("SELECT * FROM radacct"), 15)
    server.run_query("UPDATE radreply SET value = '20M/100M'")
    group.apply_request("disconnect", "User-Name = farm")
    poll_until(lambda: group.get_subscriber("farm")["down_mbps"] == 100, 20)
    return compare_values({"down_mbps": 100}, {"down_mbps": group.get_subscriber("farm")["down_mbps"]})


run_test(check_rate)
