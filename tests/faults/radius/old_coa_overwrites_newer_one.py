#!/usr/bin/python3 -B
"""RADIUS-10: an acknowledged CoA lasts, although a copy of an earlier CoA waits at a paused instance.

A CoA gets no answer from a paused instance, and is repeated at the other one. A CoA with a later Event-Timestamp
follows there, and the paused instance continues. --control sends nothing to the paused instance.
"""

import signal
import time

from fixture.radius_group import Group, RadiusServer, encode_rate_limit
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test


def format_request(rate_limit):
    return f'User-Name = farm, Mikrotik-Rate-Limit = "{rate_limit}", Event-Timestamp = {int(time.time())}'


def test_coa_repeated_at_another_instance():
    group = Group(WORK_DIRECTORY)
    RadiusServer().answers["farm"] = encode_rate_limit("20M/100M")
    group.add_subscriber("farm")
    group.start_site("farm")
    group.start_connector("radius-1", "10.0.0.21")
    group.wait_for_answer("farm")
    group.start_connector("radius-2", "10.0.0.22")
    time.sleep(3)
    group.signal_process("radius-2", signal.SIGSTOP)
    first_request = format_request("1M/1M")
    if not IS_CONTROL:
        group.send_request("coa", first_request, "10.0.0.22")
    group.apply_request("coa", first_request, "10.0.0.21")
    time.sleep(2)
    group.apply_request("coa", format_request("50M/50M"), "10.0.0.21")
    group.signal_process("radius-2", signal.SIGCONT)
    time.sleep(5)
    group.print_history("farm")
    return compare_values({"down_mbps": 50.0}, {"down_mbps": group.get_subscriber("farm")["down_mbps"]})


run_test(test_coa_repeated_at_another_instance)
