#!/usr/bin/python3 -B
"""RADIUS-4: the rate plan must be that of the latest answer, also after a former leader continues.

The leader is paused while an Access-Accept with the old rate is on its way to it. The rate changes in RADIUS, and the
next leader applies it. The former leader then continues. --control pauses it while no request is outstanding.
"""

import signal
import time

from fixture.radius_group import Group, RadiusServer, encode_rate_limit
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message, wait_until


def test_rate_after_pause():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    server.answers["farm"] = encode_rate_limit("20M/100M")
    group.add_subscriber("farm")
    group.start_connector("radius-1")
    group.wait_for_answer("farm")
    group.start_connector("radius-2", "10.0.0.22")

    def pause_leader(_name):
        server.handle_access_request = None
        group.signal_process("radius-1", signal.SIGSTOP)
        log_message("paused radius-1")

    if IS_CONTROL:
        pause_leader("")
    else:
        server.handle_access_request = pause_leader
    group.start_site("farm")
    wait_until("radius-1 is paused", lambda: server.handle_access_request is None, 30)
    server.answers["farm"] = encode_rate_limit("1M/5M")
    wait_until("radius-2 has applied the new rate", lambda: group.get_subscriber("farm")["down_mbps"] == 5, 30)
    time.sleep(2)
    group.signal_process("radius-1", signal.SIGCONT)
    time.sleep(20)
    group.print_history("farm")
    return compare_values({"down_mbps": 5.0}, {"down_mbps": group.get_subscriber("farm")["down_mbps"]})


run_test(test_rate_after_pause)
