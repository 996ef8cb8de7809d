#!/usr/bin/python3 -B
"""GATEWAY-2: a holder's loss of its routes must stall its bundles for at most 1 s, in both address families.

IPv6 is disabled on the holder's host for 6 s while the core sends to the site's IPv6 address. The other two gateways
are healthy. --control leaves IPv6 enabled.
"""

import time

from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import run_command


def check_promise():
    group = Deployment(1, router_count=1)
    flows = [group.create_flow(0, "down", 100, (200,), is_ipv6=True)]
    time.sleep(2)
    host = group.get_holder_host(0)

    def disable_ipv6():
        run_command(f"sysctl -q net.ipv6.conf.all.disable_ipv6={int(not IS_CONTROL)}", host)

    (stream,), _, (counters,) = record_trigger(group, flows, disable_ipv6, 1, 6)
    status = group.try_ctl("status", is_json=False)
    print(f"{status.stdout}exit status {status.returncode}; holder: {host}, then {group.get_holder_host(0)}")
    stall_s = stream.find_longest_gap()[0]
    return stall_s <= 1, format_result("a stall of at most 1 s", f"{stall_s:.2f} s, {counters}")


run_test(check_promise)
