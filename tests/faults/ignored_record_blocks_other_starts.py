#!/usr/bin/python3 -B
"""RADIUS-7 and RADIUS-8: a record that the server ignores does not stop the accounting of another subscriber.

The server ignores one subscriber's Stop, and would answer every other record. Authorization is silent. Another site
connects. With --control the server answers that Stop.
"""

import time

from fixture.radius_group import NO_ANSWER, Group, RadiusServer
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, format_result, run_test
from fixture.system import measure_time_until, wait_until

# A Stop is due after 2 s, and fails after 6 s.
DETECTION_TIME_S = 10
# Twice the time of one probe interval and one failed Access-Request.
START_TIMEOUT_S = 90


def check_start():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    for name in ("farm", "mill"):
        group.add_subscriber(name)
    group.start_connector()
    group.wait_for_answer("farm")
    group.start_site("mill")
    wait_until("the other session has started", lambda: server.list_records("mill", "Start"))
    server.accept_record = lambda record: IS_CONTROL or record["name"] != "mill"
    group.run_ctl("subscriber remove mill")
    time.sleep(DETECTION_TIME_S)
    server.default_answer = NO_ANSWER
    group.start_site("farm")
    delay_s = measure_time_until(lambda: server.list_records("farm", "Start"), START_TIMEOUT_S)
    return delay_s is not None, format_result(
        f"a Start within {START_TIMEOUT_S} s", "none" if delay_s is None else f"{delay_s:.0f} s"
    )


run_test(check_start)
