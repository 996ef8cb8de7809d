#!/usr/bin/python3 -B
"""RADIUS-7 and RADIUS-8: a session that waits in the ledger keeps the Class of its own Access-Accept.

Only accounting is silent. A site has four sessions, and the Access-Accept for each has another Class. Then accounting
returns. With --control accounting answers throughout.
"""

import signal

from fixture.radius_group import Group, RadiusServer, encode_class
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, wait_until

CLASSES = ["first", "basic", "standard", "premium"]
# A session is recorded 2 s after its site connects.
SESSION_TIME_S = 4


def check_classes():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    server.default_answer = encode_class(CLASSES[0])
    group.add_subscriber("farm")
    group.start_connector()
    group.wait_for_answer("farm")
    group.start_site("farm")

    def list_classes():
        starts = {record["session_id"]: record for record in server.list_records("farm", "Start")}
        return [",".join(record["classes"]) for record in starts.values()]

    wait_until("the first session has started", list_classes, 15)
    server.accept_record = lambda record: IS_CONTROL
    for value in CLASSES[1:]:
        group.stop_process("agent-farm", signal.SIGTERM)
        server.default_answer = encode_class(value)
        request_count = server.count_access_requests("farm")
        group.start_again("agent-farm")
        wait_until("RADIUS is asked", lambda: server.count_access_requests("farm") > request_count, 15)
        poll_until(lambda: value in list_classes(), SESSION_TIME_S)
    server.accept_record = None
    wait_until("every session has started", lambda: len(list_classes()) >= len(CLASSES), 30)
    return compare_values(CLASSES, list_classes())


run_test(check_classes)
