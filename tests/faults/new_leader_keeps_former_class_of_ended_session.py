#!/usr/bin/python3 -B
"""RADIUS-7 and docs/radius.md: a session that has ended without an answer takes the Class of the next one.

The server is silent, the account gets another Class, and the site's agent restarts twice. stackbond-radius restarts,
and then the server returns. With --control stackbond-radius keeps running.
"""

import signal
import time

from fixture.radius_group import Group, RadiusServer, encode_class
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import wait_until

# A session is recorded 2 s after its site connects. No command shows that while the server is silent.
SESSION_TIME_S = 4


def check_classes():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    server.default_answer = encode_class("basic")
    group.add_subscriber("farm")
    group.start_connector()
    group.wait_for_answer("farm")
    group.start_site("farm")

    def list_classes():
        starts = {record["session_id"]: record for record in server.list_records("farm", "Start")}
        return [",".join(record["classes"]) for record in starts.values()]

    wait_until("the first session has started", list_classes, 15)
    server.is_silent = True
    server.default_answer = encode_class("premium")
    for _ in range(2):
        group.stop_process("agent-farm", signal.SIGTERM)
        group.start_again("agent-farm")
        time.sleep(SESSION_TIME_S)
    if not IS_CONTROL:
        group.stop_process("radius-1", signal.SIGTERM)
        group.start_again("radius-1")
    server.is_silent = False
    wait_until("every session has started", lambda: len(list_classes()) >= 3, 30)
    return compare_values(["basic", "premium", "premium"], list_classes())


run_test(check_classes)
