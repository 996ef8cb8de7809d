#!/usr/bin/python3 -B
"""RADIUS-3 and RADIUS-4: with a session limit, an account's settings apply when its session ends.

A connected subscriber with Simultaneous-Use := 1 is removed and added again. FreeRADIUS answers every request.
With --control the subscriber is added after the Stop.
"""

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, measure_time_until, wait_until

ANSWER_TIMEOUT_S = 15


def check_rate_plan():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, ["farm"], has_session_check=True)
    server.run_query("INSERT INTO radcheck VALUES (NULL, 'farm', 'Simultaneous-Use', ':=', '1')")
    server.run_query("INSERT INTO radreply VALUES (NULL, 'farm', 'Mikrotik-Rate-Limit', '=', '1M/5M')")
    group.add_subscriber("farm")
    group.start_connector()
    group.wait_for_answer("farm")
    group.start_site("farm")
    wait_until("the session is in radacct", lambda: server.run_query("SELECT * FROM radacct"), 15)
    group.run_ctl("subscriber remove farm")
    if IS_CONTROL:
        wait_until("the session has stopped", lambda: server.list_records("farm", "Stop"), 15)
    group.add_subscriber("farm")
    wait_until("the session has stopped", lambda: server.list_records("farm", "Stop"), 15)
    delay_s = measure_time_until(lambda: group.get_subscriber("farm")["down_mbps"] == 5, ANSWER_TIMEOUT_S, 0.5)
    log_message(f"time from the Stop to the rate plan: {delay_s} s")
    return compare_values({"down_mbps": 5}, {"down_mbps": group.get_subscriber("farm")["down_mbps"]})


run_test(check_rate_plan)
