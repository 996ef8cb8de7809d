#!/usr/bin/python3 -B
"""RADIUS-7 and docs/radius.md: a session that has ended keeps the Class of its own Access-Accept.

Accounting is silent. The first Access-Request of a session is rejected, and its repetition is accepted with another
Class. The session ends, and accounting returns. With --control no request is rejected.
"""

import time

from fixture.radius_group import REJECT, Group, RadiusServer, encode_class, encode_rate_limit
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import wait_until

# A session is recorded 2 s after its site connects. No command shows that while accounting is silent.
RECORDING_TIME_S = 3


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
    server.accept_record = lambda record: False
    server.default_answer = encode_class("premium") + encode_rate_limit("20M/100M")
    if not IS_CONTROL:
        server.answers["farm"] = REJECT
        server.handle_access_request = lambda name: server.answers.clear()
    for _ in range(2):
        group.stop_process("agent-farm")
        group.start_again("agent-farm")
        wait_until("the Access-Accept is applied", lambda: group.get_subscriber("farm")["down_mbps"] == 100, 15)
        time.sleep(RECORDING_TIME_S)
    server.accept_record = None
    wait_until("every session has started", lambda: len(list_classes()) >= 3, 30)
    return compare_values(["basic", "premium", "premium"], list_classes())


run_test(check_classes)
