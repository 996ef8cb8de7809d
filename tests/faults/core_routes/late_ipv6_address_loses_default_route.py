#!/usr/bin/python3 -B
"""A host that gets its IPv6 address after its BGP sessions have started must use the routers' IPv6 default route.

Its server's replies to IPv6 channels need that route. --control adds the address before BIRD starts.
"""

import time

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.small_group import SmallDeployment
from fixture.system import poll_until, run_command, wait_until


def count_default_routers(ip_version: int) -> int:
    return run_command(f"ip -{ip_version} route show default proto bird", "core-1").count("via")


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment()
    address = "fd00::1/64 dev eth0"
    group.start_small_group(None if IS_CONTROL else lambda: run_command(f"ip address delete {address}", "core-1"))
    wait_until("both routers have sent their routes", lambda: count_default_routers(4) == 2)
    time.sleep(1)
    run_command(f"ip address replace {address}", "core-1")
    poll_until(lambda: count_default_routers(6) == 2, 5)
    return compare_values({"router_count": 2}, {"router_count": count_default_routers(6)})


run_test(check_promise)
