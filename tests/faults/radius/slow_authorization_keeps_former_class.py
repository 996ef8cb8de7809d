#!/usr/bin/python3 -B
"""RADIUS-7: a session has the Class of the Access-Accept that answers its connection.

An offline account gets another rate and Class, and its site connects. The server answers every request, but takes 3 s
for an Access-Request, as under a burst of redials. There is no session limit. With --control it takes 1 s.
"""

import time

from fixture.radius_group import Group, RadiusServer, encode_class, encode_rate_limit
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import wait_until


def check_class():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    server.default_answer = encode_rate_limit("1M/5M") + encode_class("basic")
    group.add_subscriber("farm")
    group.start_connector()
    group.wait_for_answer("farm")
    time.sleep(3)
    server.default_answer = encode_rate_limit("20M/100M") + encode_class("premium")
    server.authorization_delay_s = 1 if IS_CONTROL else 3
    group.start_site("farm")
    wait_until("the new rate applies", lambda: group.get_subscriber("farm")["down_mbps"] == 100, 15)
    records = wait_until("the session has started", lambda: server.list_records("farm", "Start"), 15)
    return compare_values(["premium"], records[0]["classes"])


run_test(check_class)
