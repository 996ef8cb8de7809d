#!/usr/bin/python3 -B
"""RADIUS-7: a Start that reaches the server after its subscriber's Access-Accept has the Class of that answer.

The server answers nothing for 90 s. At the beginning of that, a connected subscriber is removed and added again, and
its site connects. With --control the outage lasts 30 s.
"""

import signal
import time

from fixture.radius_group import Group, RadiusServer, encode_class
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, run_command, wait_until

OUTAGE_TIME_S = 30 if IS_CONTROL else 90


def check_class():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    server.default_answer = encode_class("basic")
    group.connect_first_site("farm")
    session_id = wait_until("the session has started", lambda: server.list_records("farm", "Start"))[0]["session_id"]
    server.is_silent = True
    group.run_ctl("subscriber remove farm")
    group.stop_process("agent-farm", signal.SIGTERM)
    run_command(f"ip netns delete farm; rm -r {WORK_DIRECTORY}/site-farm")
    group.add_subscriber("farm")
    group.start_site("farm")
    time.sleep(OUTAGE_TIME_S)
    server.is_silent = False
    starts = wait_until(
        "the new session has started",
        lambda: [record for record in server.list_records("farm", "Start") if record["session_id"] != session_id],
        30,
    )
    log_message(f"records: {[(record['type'], record['classes']) for record in server.records]}")
    return compare_values({"Class": ["basic"]}, {"Class": starts[0]["classes"]})


run_test(check_class)
