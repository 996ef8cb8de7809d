#!/usr/bin/python3 -B
"""MAINT-3: `drain` returns when the traffic has moved.

Host core-2 fails, and its replacement gets its name with a new id and address. The operator then drains
core-2-gateway. With --control, the old record is removed before the replacement starts.
"""

import signal

from fixture.routed_group import PLAN, Deployment
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import run_command, wait_until


def check_promise() -> tuple[bool, str]:
    group = Deployment(PLAN.replace('"ledger", ', "").replace('["server"', '["ledger", "server"', 1))
    group.start_group()
    group.wait_for_placement()
    for service in "gateway", "server", "bird":
        group.stop_service("core-2", service, signal.SIGKILL)
    if IS_CONTROL:
        group.run_ctl("gateway remove core-2-gateway")
    run_command("ip address del 10.0.0.2/24 dev eth0; ip address add 10.0.0.4/24 dev eth0", "core-2")
    group.plan = group.plan.replace("id = 2", "id = 4").replace('"10.0.0.2"', '"10.0.0.4"')
    group.write_configuration()
    for router in group.router_names:
        group.run_birdc(router, "configure")
    for service in "bird", "gateway":
        group.start_service("core-2", service)

    def list_new_shards() -> list[int]:
        rows = group.query_ctl("show gateways")["gateways"]
        return [shard for row in rows if row["id"] == 4 for shard in row["shards"] or []]

    wait_until("the new gateway holds shards", list_new_shards)
    result = group.try_ctl("drain core-2-gateway")
    print(result.returncode, result.stdout, result.stderr, group.run_ctl("show gateways"), sep="\n")
    return compare_values([], list_new_shards() if result.returncode == 0 else [])


run_test(check_promise)
