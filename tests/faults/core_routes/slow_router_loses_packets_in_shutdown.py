#!/usr/bin/python3 -B
"""MAINT-1 and MAINT-6: SIGTERM of a gateway must lose no packet if the router's route change starts within 2 s.

A proxy delays the hosts' BGP updates, by 1.2 s unless the case sets `update_delay_s`. The standby is drained for
`drain_duration_s`, and the holder gets SIGTERM 0.4 s after `undrain`. --control leaves the delay out.
"""

from functools import partial

from fixture.runner import run_cases
from fixture.slow_router import SlowRouterGroup


def check_shutdown(**options):
    return SlowRouterGroup().check_shutdown_after_drain(**options)


CASES = {
    "slow_router_blocks_handover": partial(check_shutdown, drain_duration_s=3),
    "slow_router_ends_forwarding_early": partial(check_shutdown, drain_duration_s=0),
    "slowest_router_blocks_handover": partial(check_shutdown, drain_duration_s=3, update_delay_s=1.8),
    "slowest_router_ends_forwarding_early": partial(check_shutdown, drain_duration_s=0, update_delay_s=1.9),
}
run_cases(CASES)
