#!/usr/bin/python3 -B
"""The lab's load balancer takes a restarted server back, also after a change of the group key.

--control leaves out the key change.
"""

import re

from fixture.lab_key import change_group_key
from fixture.recorded_group import Lab
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until, wait_until


def check_rotation():
    lab = Lab([["dsl", "dsl"]])

    def list_rotation_changes():
        return re.findall(r"(\d+) of 3 servers are in rotation", (lab.directory / "supervisor.log").read_text())

    if not IS_CONTROL:
        change_group_key(lab, WORK_DIRECTORY / "new.key")
    lab.apply_faults({"kind": "server_crash", "servers": [1], "duration_s": 2})
    wait_until("the server has left the rotation", list_rotation_changes)
    poll_until(lambda: len(list_rotation_changes()) > 1, 15)
    return compare_values({"servers in rotation": ["2", "3"]}, {"servers in rotation": list_rotation_changes()})


run_test(check_rotation)
