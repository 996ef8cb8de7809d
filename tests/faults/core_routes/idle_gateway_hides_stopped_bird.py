#!/usr/bin/python3 -B
"""MON-1: `show gateways` and `status` must report a failure of the core path for as long as it lasts.

A gateway is the standby during another's drain. Its BIRD stops, and the drain ends. --control leaves BIRD running.
"""

import signal

from fixture.idle_gateway import IdleGatewayGroup
from fixture.runner import run_test


def check_promise():
    group = IdleGatewayGroup()
    return group.check_lasting_failure(lambda: group.signal_service(group.idle_host, "bird", signal.SIGTERM))


run_test(check_promise)
