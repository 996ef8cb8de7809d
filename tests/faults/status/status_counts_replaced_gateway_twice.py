#!/usr/bin/python3 -B
"""MON-1: `status` describes the running gateways. docs/operations.md: a gateway that has gone is
reported as failed until `gateway remove`.

Host core-2 fails, and its replacement gets its name and address with a new id. With --control, the old record is
removed before the replacement starts.
"""

import signal

from fixture.routed_group import PLAN, Deployment
from fixture.runner import IS_CONTROL, compare_values, run_test


def check_promise() -> tuple[bool, str]:
    group = Deployment(PLAN.replace('"ledger", ', "").replace('["server"', '["ledger", "server"', 1))
    group.start_group()
    group.wait_for_placement()
    group.stop_service("core-2", "gateway", signal.SIGKILL)
    if IS_CONTROL:
        group.run_ctl("gateway remove core-2-gateway")
    group.plan = group.plan.replace("id = 2", "id = 4")
    group.write_configuration()
    group.start_service("core-2", "gateway")
    group.wait_for_placement()
    print(group.run_ctl("show gateways"), group.run_ctl("status"), sep="\n")
    return compare_values(3, group.query_ctl("status")["gateways"]["ready"])


run_test(check_promise)
