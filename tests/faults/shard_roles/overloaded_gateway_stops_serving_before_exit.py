#!/usr/bin/python3 -B
"""An overloaded gateway without a standby exits soon after it has stopped serving.

The group's only gateway has 10% of a CPU, is offered about twice its capacity, and gets SIGTERM. No packet passes
until its next process has started. `--control` leaves it the whole CPU. It needs five CPUs.
"""

import os
import re

from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError
from fixture.lab_run import LabRun, format_scenario, start_cpu_limiter

FREE_PERCENT = 10
LIMIT_START_S, RESTART_START_S, DURATION_S = 6, 8, 25
MAX_RESTART_S = 3


def check_promise():
    cpus = sorted(os.sched_getaffinity(0))
    # The lab restarts gateways only after at least one server.
    restart = dict(kind="rolling_restart", at_s=RESTART_START_S, servers=[0], gateways=True)
    scenario = format_scenario(DURATION_S, dict(count=3, gateways=1, shards=8), 600,
                               dict(down_mbps=700, up_mbps=60, interactive_sites_percent=5), [restart])
    with LabRun(scenario, ["--threads", 2], cpus[:-1]) as lab:
        lab.confine_packet_threads({"gateway-0": {cpus[-1]}})
        lab.sleep_until(LIMIT_START_S)
        if not IS_CONTROL:
            start_cpu_limiter(cpus[-1], FREE_PERCENT, DURATION_S - LIMIT_START_S)
        report = lab.wait_for_report()
    match = re.search(r"restarted gateway-0 in (\S+) s", lab.log_path.read_text())
    if not match:
        raise SetupError("gateway-0 was not restarted")
    restart_s, stall_s = float(match[1]), report["longest_stall_ms"] / 1000
    return min(restart_s, stall_s) <= MAX_RESTART_S, (
        f"expected a restart or a stall of at most {MAX_RESTART_S} s; got a restart of {restart_s} s and a stall of "
        f"{stall_s:.1f} s")


run_test(check_promise)
