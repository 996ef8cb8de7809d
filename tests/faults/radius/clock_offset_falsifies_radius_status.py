#!/usr/bin/python3 -B
"""RADIUS-2: `status` reports a failed instance, and no other.

The clock of radius-1 is 1 h ahead, and it is killed. That of radius-2 is 30 s behind, and it works.
With --control both clocks are correct.
"""

import signal
import time

from fixture.radius_group import Group, RadiusServer
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test


def check_states():
    group = Group(WORK_DIRECTORY)
    RadiusServer()
    for name, address, offset in (("radius-1", "10.0.0.21", "+3600"), ("radius-2", "10.0.0.22", "-30")):
        group.start_connector(name, address)
        time.sleep(1)
        group.stop_process(name, signal.SIGTERM)
        prefix = ["faketime", "-m", "--exclude-monotonic", "-f", "+0" if IS_CONTROL else offset]
        group.start_process(name, prefix + group.commands[name])
        time.sleep(2)
    group.stop_process("radius-1")
    time.sleep(25)
    group.add_subscriber("farm")
    group.wait_for_answer("farm")
    states = {row["name"]: row["state"] for row in group.run_ctl("radius status")["instances"]}
    return compare_values({"radius-1": "down", "radius-2": "leader"}, states)


run_test(check_states)
