#!/usr/bin/python3 -B
"""RADIUS-7: a session has the Class of the Access-Accept for which its Start has waited.

FreeRADIUS counts sessions in SQL, and the account has Simultaneous-Use := 1. Its rate and Class change, and a
Disconnect starts a new session. With --control there is no limit.
"""

import time

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, wait_until


def check_class():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, ["farm"], has_session_check=True)
    if not IS_CONTROL:
        server.limit_sessions("farm")
    server.add_rate_limit("farm", "1M/5M")
    server.run_query("INSERT INTO radreply VALUES (NULL, 'farm', 'Class', '=', 'basic')")
    group.connect_first_site("farm")
    wait_until("the session is in radacct", lambda: server.run_query("SELECT * FROM radacct"), 15)
    server.run_query("UPDATE radreply SET value = '20M/100M' WHERE attribute = 'Mikrotik-Rate-Limit'")
    server.run_query("UPDATE radreply SET value = 'premium' WHERE attribute = 'Class'")
    group.apply_request("disconnect", "User-Name = farm")
    wait_until("the second session has started", lambda: len(server.list_records("farm", "Start")) > 1, 30)
    time.sleep(1)
    log_message(server.run_query("SELECT reply, authdate FROM radpostauth"))
    classes = [bytes.fromhex(record["Class"][2:]).decode() for record in server.list_records("farm", "Start")]
    return compare_values(
        {"down_mbps": 100, "classes": ["basic", "premium"]},
        {"down_mbps": group.get_subscriber("farm")["down_mbps"], "classes": classes},
    )


run_test(check_class)
