#!/usr/bin/python3 -B
"""docs/radius.md: "The service handles up to 1,000 authorizations ... per second."

Each of 3,000 subscribers gets a rate plan and a Framed-Route. With --control it gets only the rate plan.
"""

import time

from fixture.radius_group import Group, RadiusServer, encode_rate_limit, encode_route
from fixture.radius_sql import import_subscribers
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test

NAMES = [f"site{index}" for index in range(3000)]


def check_applied_count():
    group = Group(WORK_DIRECTORY)
    server = RadiusServer()
    import_subscribers(group, NAMES)
    for index, name in enumerate(NAMES):
        route = b"" if IS_CONTROL else encode_route(f"198.19.{index // 64}.{index % 64 * 4}/30")
        server.answers[name] = encode_rate_limit("5M/20M") + route
    group.start_connector()
    time.sleep(20)
    rows = group.run_ctl("subscriber list --limit 5000")["subscribers"]
    return compare_values({"applied": len(NAMES)}, {"applied": sum(row["down_mbps"] == 20 for row in rows)})


run_test(check_applied_count)
