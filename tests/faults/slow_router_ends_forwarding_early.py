#!/usr/bin/python3 -B
"""MAINT-1 and MAINT-6: SIGTERM of a gateway must lose no packet if the router follows a route within 1.5 s.

A proxy delays the hosts' BGP updates by 1.2 s. The standby is drained and undrained, and the holder gets SIGTERM
0.4 s after `undrain`. --control leaves the delay out.
"""

from fixture.runner import run_test
from fixture.slow_router import SlowRouterGroup

run_test(lambda: SlowRouterGroup().check_shutdown_after_drain(drain_duration_s=0))
