#!/usr/bin/python3 -B
"""MAINT-1: a gateway's drain must not wait for a router whose BIRD is frozen.

router-2's BIRD gets SIGSTOP, and the site's holder is drained 5 s later. --control sends no signal.
"""

import signal

from fixture.failed_router import check_drain_delay
from fixture.recorded_group import Deployment
from fixture.runner import run_test


def check_promise():
    group = Deployment(1)
    return check_drain_delay(group, lambda: group.signal_service("router-2", "bird", signal.SIGSTOP))


run_test(check_promise)
