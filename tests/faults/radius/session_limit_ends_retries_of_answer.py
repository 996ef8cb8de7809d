#!/usr/bin/python3 -B
"""RADIUS-5: an answer that cannot be applied is tried again every minute, and leaves `radius errors` once it can be.

The account has Simultaneous-Use := 1 and an address outside the pools. The operator adds that pool while the site is
connected. With --control there is no limit.
"""

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, poll_until, wait_until


def check_retry():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, ["farm"], has_session_check=True)
    if not IS_CONTROL:
        server.limit_sessions("farm")
    server.run_query("INSERT INTO radreply VALUES (NULL, 'farm', 'Framed-IP-Address', '=', '100.65.0.9')")
    group.add_subscriber("farm")
    group.start_connector()
    wait_until("the answer is in `radius errors`", lambda: group.run_ctl("radius errors")["errors"])
    group.start_site("farm")
    wait_until("the session is in radacct", lambda: server.run_query("SELECT * FROM radacct"), 15)
    group.run_ctl("pool add 100.65.0.0/24 --shards 1")
    poll_until(lambda: not group.run_ctl("radius errors")["errors"], 75, 1)
    log_message(group.run_ctl("radius status")["instances"][0]["problems"])
    return compare_values(
        {"address": "100.65.0.9", "errors": []},
        {"address": group.get_subscriber("farm")["address"], "errors": group.run_ctl("radius errors")["errors"]},
    )


run_test(check_retry)
