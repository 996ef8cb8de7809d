#!/usr/bin/python3 -B
"""A holder that restores its removed routes must list an outage, however short. --control removes none."""

import time

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.small_group import SmallDeployment
from fixture.system import run_command


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment()
    group.start_small_group()
    group.wait_for_placement()
    group.add_site("farm")
    holder = group.get_holder("farm")
    # The routers keep the routes, as they do if the loss is shorter than BIRD's reaction. No probe can see it then.
    for router in group.router_names:
        for row in run_command(f"ip route show via 10.0.0.{holder[-1]} root 100.64.0.0/16", router).splitlines():
            run_command(f"ip route add {row.split()[0]} via 10.0.0.{holder[-1]}", router)
    before = group.query_ctl("show bundle farm")["gateway_outages"]
    if not IS_CONTROL:
        run_command("ip route flush table 147 root 100.64.0.0/16", holder)
    time.sleep(3)
    outages = [row for row in group.query_ctl("show bundle farm")["gateway_outages"] if row not in before]
    print(f"{outages=}")
    return compare_values([] if IS_CONTROL else [f"{holder}-gateway"], [row["gateway"] for row in outages])


run_test(check_promise)
