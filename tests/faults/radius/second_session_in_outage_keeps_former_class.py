#!/usr/bin/python3 -B
"""RADIUS-7: a Start that is first sent after an Access-Accept has the Class of that answer.

FreeRADIUS is stopped while a site is connected, and the account gets another rate and Class. The agent restarts twice,
and then FreeRADIUS returns. The account has no session limit. With --control FreeRADIUS keeps running.
"""

import signal
import time

from fixture.radius_group import Group
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, poll_until, wait_until

RESTART_COUNT = 2


def check_class():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, ["farm"])
    server.add_rate_limit("farm", "1M/5M")
    server.run_query("INSERT INTO radreply VALUES (NULL, 'farm', 'Class', '=', 'basic')")
    group.connect_first_site("farm")
    wait_until("the first session has started", lambda: server.list_records("farm", "Start"), 15)
    time.sleep(1)
    if not IS_CONTROL:
        group.stop_process("freeradius", signal.SIGTERM)
    server.run_query("UPDATE radreply SET value = '20M/100M' WHERE attribute = 'Mikrotik-Rate-Limit'")
    server.run_query("UPDATE radreply SET value = 'premium' WHERE attribute = 'Class'")
    for _ in range(RESTART_COUNT):
        group.stop_process("agent-farm", signal.SIGTERM)
        group.start_again("agent-farm")
        time.sleep(5)
    if not IS_CONTROL:
        group.start_again("freeradius")
    wait_until("every session has started", lambda: len(server.list_records("farm", "Start")) > RESTART_COUNT, 30)
    poll_until(lambda: group.get_subscriber("farm")["down_mbps"] == 100, 5)
    classes = [bytes.fromhex(record["Class"][2:]).decode() for record in server.list_records("farm", "Start")]
    log_message(f"Class of each Start: {classes}")
    return compare_values(
        {"down_mbps": 100, "Class of the open session": "premium"},
        {"down_mbps": group.get_subscriber("farm")["down_mbps"], "Class of the open session": classes[-1]},
    )


run_test(check_class)
