#!/usr/bin/python3 -B
"""COUNT-6: a listed outage must keep its times after a power failure of all hosts. --control omits that failure."""

import json
import signal
import time

from fixture.recorded_group import Deployment
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import wait_until


def check_promise() -> tuple[bool, str]:
    group = Deployment(1)
    holder = group.get_holder_host(0)
    group.restart_service(holder, "gateway", signal.SIGKILL)
    wait_until("an outage is listed", lambda: group.read_bundle(0)["gateway_outages"])
    wait_until("the shard has returned", lambda: group.get_holder_host(0) == holder)
    time.sleep(2)
    earlier_outages = group.read_bundle(0)["gateway_outages"]
    if not IS_CONTROL:
        hosts = ["core-1", "core-2", "core-3"]
        group.power_off_hosts(*hosts)
        group.power_on_hosts(*hosts)

        def has_new_outage() -> bool:
            report = group.try_ctl("show", "bundle", "site-0")
            return report.returncode == 0 and json.loads(report.stdout)["gateway_outages"] != earlier_outages

        wait_until("the power failure is listed", has_new_outage, timeout_s=60)
    time.sleep(2)
    later_outages = group.read_bundle(0)["gateway_outages"]
    print(f"before: {earlier_outages}\nafter: {later_outages}")
    return compare_values([], [outage for outage in earlier_outages if outage not in later_outages])


run_test(check_promise)
