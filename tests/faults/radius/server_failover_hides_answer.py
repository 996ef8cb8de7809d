#!/usr/bin/python3 -B
"""RADIUS-3, RADIUS-4 and RADIUS-7: a session gets its rate plan and Class while one of two RADIUS servers answers.

The first server becomes silent, and FreeRADIUS is the second. Once an Interim-Update has reached FreeRADIUS, two sites
connect whose rate and Class have changed. Only "farm" has Simultaneous-Use := 1. With --control FreeRADIUS is the first
server.
"""

import time

from fixture.radius_group import Group, RadiusServer, encode_class, encode_rate_limit
from fixture.radius_sql import SqlFreeRadius
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, poll_until, wait_until

NAMES = ["farm", "dairy"]


def check_sessions():
    group = Group(WORK_DIRECTORY)
    server = SqlFreeRadius(group, [*NAMES, "mill"], has_session_check=True)
    failing_server = RadiusServer("10.0.0.11")
    failing_server.default_answer = encode_rate_limit("1M/5M") + encode_class("basic")
    server.limit_sessions("farm")
    for name in [*NAMES, "mill"]:
        server.add_rate_limit(name, "1M/5M")
        server.run_query(f"INSERT INTO radreply VALUES (NULL, '{name}', 'Class', '=', 'basic')")
        group.add_subscriber(name)
    addresses = ["10.0.0.10", "10.0.0.11"] if IS_CONTROL else ["10.0.0.11", "10.0.0.10"]
    group.start_connector(server_addresses=addresses, settings="interim_interval_s = 5")
    for name in NAMES:
        group.wait_for_answer(name)
    group.start_site("mill")
    time.sleep(4)
    failing_server.is_silent = True
    server.run_query("UPDATE radreply SET value = '20M/100M' WHERE attribute = 'Mikrotik-Rate-Limit'")
    server.run_query("UPDATE radreply SET value = 'premium' WHERE attribute = 'Class'")
    wait_until("FreeRADIUS has an Interim-Update", lambda: server.list_records("mill", "Interim-Update"), 30)
    for name in NAMES:
        group.start_site(name)
    wait_until("both sessions have started", lambda: all(server.list_records(name, "Start") for name in NAMES), 30)

    def get_settings(name):
        start_class = bytes.fromhex(server.list_records(name, "Start")[-1]["Class"][2:]).decode()
        return group.get_subscriber(name)["down_mbps"], start_class

    poll_until(lambda: all(get_settings(name) == (100, "premium") for name in NAMES), 20, 1)
    log_message(server.run_query("SELECT username, reply, authdate FROM radpostauth"))
    return compare_values({name: (100, "premium") for name in NAMES}, {name: get_settings(name) for name in NAMES})


run_test(check_sessions)
