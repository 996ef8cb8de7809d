#!/usr/bin/python3 -B
"""ORDER-6 and GATEWAY-10: an acknowledged upstream packet must have reached the core.

The hosts have the documented MTU of 1,556, and that of the router falls to 1,550. --control lets it fall to
1,500, which the probes detect.
"""

from fixture.geneve_group import GeneveDeployment
from fixture.recorded_group import record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import run_command


def check_promise():
    group = GeneveDeployment(1)
    flows = [group.create_flow(0, "up", 50, (1500,))]
    command = f"ip link set eth0 mtu {1500 if IS_CONTROL else 1550}"
    (stream,), _, (counters,) = record_trigger(group, flows, lambda: run_command(command, "router-1"), 1, 4)
    print(group.try_ctl("status", is_json=False).stdout)
    arrival_count = len(stream.arrival_numbers)
    return counters["delivered"] <= arrival_count, format_result(
        f"at most {arrival_count} of {len(stream.send_times)} packets counted as delivered", counters
    )


run_test(check_promise)
