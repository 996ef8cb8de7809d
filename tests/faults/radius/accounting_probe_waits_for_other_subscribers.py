#!/usr/bin/python3 -B
"""RADIUS-8: after an outage, a waiting session does not wait for the Access-Requests of offline subscribers.

A site connects after the RADIUS server has been silent for 75 s. The Access-Requests of 6,000 offline subscribers are
due. The server returns, and still ignores those. --control has 6 offline subscribers.
"""

import time

from fixture.radius_group import NO_ANSWER, Group, RadiusServer
from fixture.radius_sql import import_subscribers
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, format_result, run_test
from fixture.system import measure_time_until

MAX_DELAY_S = 60
TIMEOUT_S = 120


def check_start_delay():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    import_subscribers(group, [f"other{index}" for index in range(6 if IS_CONTROL else 6000)])
    group.add_subscriber("farm")
    group.start_connector(settings="authorization_interval_s = 15")
    group.wait_for_answer("farm", timeout_s=60)
    server.is_silent = True
    server.default_answer = NO_ANSWER
    time.sleep(75)
    group.start_site("farm")
    time.sleep(15)
    server.answers["farm"] = b""
    server.is_silent = False
    delay_s = measure_time_until(lambda: server.list_records("farm", "Start"), TIMEOUT_S)
    return delay_s is not None and delay_s <= MAX_DELAY_S, format_result(
        f"a Start within {MAX_DELAY_S} s", f"none in {TIMEOUT_S} s" if delay_s is None else f"{delay_s:.0f} s"
    )


run_test(check_start_delay)
