#!/usr/bin/python3 -B
"""ORDER-3: a group with the separate links of docs/routing.md must deliver IPv6.

There is no fault. The router's routes must have the hosts' planned IPv6 addresses as their next hops.
"""

import json
import time

from fixture.recorded_group import record_trigger
from fixture.runner import compare_values, run_test
from fixture.separate_links import SeparateLinkDeployment
from fixture.system import run_command


def check_promise() -> tuple[bool, str]:
    group = SeparateLinkDeployment(1, router_count=1)
    flows = [group.create_flow(0, "down", 100, (200,), is_ipv6) for is_ipv6 in (False, True)]
    time.sleep(2)
    streams, _, _ = record_trigger(group, flows, lambda: None, 1, 1)
    routes = json.loads(run_command("ip -6 -json route show root 2001:db8:100::/48", "router-1"))
    return compare_values(
        {"missing": [0, 0], "next_hops": {"fd01::1", "fd01:1::1", "fd01:2::1"}},
        {
            "missing": [len(stream.list_missing_numbers()) for stream in streams],
            "next_hops": {hop["gateway"] for route in routes for hop in route.get("nexthops", [route])},
        },
    )


run_test(check_promise)
