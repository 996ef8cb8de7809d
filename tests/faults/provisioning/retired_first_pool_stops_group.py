#!/usr/bin/python3 -B
"""BRIEF-9, INSTALL-3: a site must not depend on the route of a pool in which it has no address.

The operator adds a second pool, moves every subscriber into it, and deletes the prefix of the first pool, which is now
empty and cannot be removed, from the plan and the routers. With --control, the retired pool is the one added second.
"""

import time

from fixture.routed_group import PLAN, Deployment
from fixture.runner import IS_CONTROL, run_test
from fixture.system import wait_until

RETIRED_POOL, REMAINING_POOL = "203.0.113.0/24 --shards 4", "100.64.0.0/16 --shards 4"


def check_promise() -> tuple[bool, str]:
    deployment = Deployment(PLAN.replace('"threads = 2"', '"threads = 1"'))
    first_pool, second_pool = (REMAINING_POOL, RETIRED_POOL) if IS_CONTROL else (RETIRED_POOL, REMAINING_POOL)
    deployment.start_group(first_pool)
    deployment.run_ctl(f"pool add {second_pool}")
    deployment.wait_for_placement()
    deployment.add_site("farm", "--address 203.0.113.10")
    deployment.run_ctl("subscriber set farm --address 100.64.0.10")
    time.sleep(3)
    wait_until("farm has traffic with its new address", lambda: deployment.can_ping("farm"))
    deployment.plan = deployment.plan.replace('"203.0.113.0/24", ', "")
    deployment.write_configuration()
    for name in deployment.router_names:
        deployment.run_birdc(name, "configure")
    time.sleep(10)
    reply_count = sum(deployment.can_ping("farm") for _ in range(5))
    status = deployment.try_ctl("status")
    print(status.stdout, status.stderr)
    return reply_count == 5, f"expected: 5 echo replies at 100.64.0.10; got: {reply_count}"


run_test(check_promise)
