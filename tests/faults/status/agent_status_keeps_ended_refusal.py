#!/usr/bin/python3 -B
"""AGENT-13: `stackbond-agent status` shows a refusal only while the site lacks service.

The only gateway loses its link to the core for 2.2 s while the site sends. With --control the outage lasts 1 s.
"""

import json
import time

from fixture.recorded_group import Lab, Recorder
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, compare_values, run_test
from fixture.system import SetupError, run_command


def check_status():
    lab = Lab([["dsl", "dsl"]], gateway_count=1)
    recorder = Recorder([lab.create_flow(0, "up", 50)])
    time.sleep(1)
    lab.apply_faults({"kind": "gateway_partition", "peers": "core", "duration_s": 1 if IS_CONTROL else 2.2})
    time.sleep(12)
    command = [PROGRAM_DIRECTORY / "stackbond-agent", "status", "bond0"]
    print(run_command(command, lab.sites[0]["namespace"]))
    status = json.loads(run_command([*command, "--json"], lab.sites[0]["namespace"]))
    (stream,) = recorder.finish_recording(1)
    if not set(range(len(stream.send_times))[-400:]) <= set(stream.arrival_numbers):
        raise SetupError("the site did not have service throughout the last 8 s")
    expected = {"state": "connected", "refusal": None}
    return compare_values(expected, {key: status[key] for key in expected})


run_test(check_status)
