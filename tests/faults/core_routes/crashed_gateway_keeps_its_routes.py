#!/usr/bin/python3 -B
"""GATEWAY-2: the routes of a crashed gateway vanish at once, even if BIRD runs while the kernel removes them.

BIRD shares the gateway's CPU, with a real-time priority. With --control, the gateway stops with SIGTERM.
"""

import os
import signal
import time

from fixture.recorded_group import Deployment
from fixture.runner import IS_CONTROL, format_result, run_test

ROUND_COUNT = 3 if IS_CONTROL else 15


def check_promise():
    group = Deployment(0)
    cpu_index = min(os.sched_getaffinity(0))
    for round_index in range(ROUND_COUNT):
        host = group.hosts[round_index % len(group.hosts)]
        bird, gateway = (group.processes[host, service] for service in ("bird", "gateway"))
        group.wait_for_standbys()
        os.sched_setscheduler(bird.pid, os.SCHED_FIFO, os.sched_param(1))
        for process in bird, gateway:
            group.run_in_namespace(host, f"taskset --all-tasks --pid --cpu-list {cpu_index} {process.pid}")
        group.signal_service(host, "gateway", signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
        gateway.wait(50)
        time.sleep(0.5)
        routes = group.run_in_namespace(host, f"birdc -s /run/{host}.bird show route table master4")
        stale_count = routes.count("100.64.")
        if stale_count > 0:
            break
        group.start_service(host, "gateway")
        time.sleep(1)
    return stale_count == 0, format_result("0 announced routes", f"{stale_count} in round {round_index + 1}")


run_test(check_promise)
