#!/usr/bin/python3 -B
"""A router whose uplink has no carrier must forward through the other router, in both families.

Its routing daemon is frozen first, because the route must be in the kernel already.
"""

import signal

from fixture.routed_group import INTERNET_ADDRESS, INTERNET_IPV6_ADDRESS
from fixture.runner import compare_values, run_test
from fixture.small_group import SmallDeployment
from fixture.system import poll_until, run_command, try_command

EXPECTED_NEXT_HOPS = {INTERNET_ADDRESS: "10.0.0.254", INTERNET_IPV6_ADDRESS: "fd00::254"}


def read_next_hops() -> dict[str, str]:
    return {
        address: try_command(f"ip route get {address}", "router-1").stdout.partition(" via ")[2].partition(" ")[0]
        for address in EXPECTED_NEXT_HOPS
    }


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment()
    group.start_small_group()
    script = "ip route show table all | grep -E '^default.* via (10.0.0.254|fd00::254)' | wc -l"
    poll_until(lambda: int(run_command(script, "router-1")) == 2, 20)
    group.signal_service("router-1", "bird", signal.SIGSTOP)
    run_command("ip link set net253 down", "internet")
    poll_until(lambda: read_next_hops() == EXPECTED_NEXT_HOPS, 5)
    return compare_values(EXPECTED_NEXT_HOPS, read_next_hops())


run_test(check_promise)
