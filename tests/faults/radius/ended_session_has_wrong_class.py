#!/usr/bin/python3 -B
"""RADIUS-7 and RADIUS-8: a session that ends before its Start is sent has the Class of its own Access-Accept.

One that has ended without an answer takes the Class of the next one.
"""

import signal
import time
from functools import partial

from fixture.radius_group import REJECT, Group, RadiusServer, encode_class, encode_rate_limit
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_cases
from fixture.system import poll_until, wait_until

CLASSES = ["first", "basic", "standard", "premium"]
# A session is recorded 2 s after its site connects. No command shows that while accounting is silent.
RECORDING_TIME_S = 3
SESSION_TIME_S = 4


def list_classes(server):
    starts = {record["session_id"]: record for record in server.list_records("farm", "Start")}
    return [",".join(record["classes"]) for record in starts.values()]


def restart_leader_in_outage(group, server):
    """The Class changes while the server is silent. With --control stackbond-radius keeps running."""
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


def reject_one_request(group, server):
    """The repetition is accepted with another Class while accounting is silent. --control rejects no request."""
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


def change_class_for_each_session(group, server):
    """Only accounting is silent. With --control it answers throughout."""
    server.accept_record = lambda record: IS_CONTROL
    for value in CLASSES[1:]:
        group.stop_process("agent-farm", signal.SIGTERM)
        server.default_answer = encode_class(value)
        request_count = server.count_access_requests("farm")
        group.start_again("agent-farm")
        wait_until("RADIUS is asked", lambda: server.count_access_requests("farm") > request_count, 15)
        poll_until(lambda: value in list_classes(server), SESSION_TIME_S)
    server.accept_record = None


def check_classes(run_sessions, expected_classes):
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    server.default_answer = encode_class(expected_classes[0])
    group.connect_first_site("farm")
    wait_until("the first session has started", lambda: list_classes(server), 15)
    run_sessions(group, server)
    wait_until("every session has started", lambda: len(list_classes(server)) >= len(expected_classes), 30)
    return compare_values(expected_classes, list_classes(server))


CASES = {
    "new_leader_keeps_former_class_of_ended_session": partial(
        check_classes, restart_leader_in_outage, ["basic", "premium", "premium"]
    ),
    "single_rejection_keeps_former_class": partial(check_classes, reject_one_request, ["basic", "premium", "premium"]),
    "accounting_outage_replaces_class_of_ended_sessions": partial(
        check_classes, change_class_for_each_session, CLASSES
    ),
}
run_cases(CASES)
