#!/usr/bin/python3 -B
"""MAINT-1, GATEWAY-6: a gateway without shards must get its share without loss if one router follows 0.7 s late.

The site's holder is drained. Only its `undrain` and the shards' return are recorded. A proxy delays the hosts' BGP
updates to router-1 by 0.7 s. --control leaves the delay out.
"""

import time

from fixture.late_router import LateRouterGroup
from fixture.recorded_group import record_trigger
from fixture.runner import IS_CONTROL, compare_values, run_test

SITE_COUNT = 4
FLOW_COUNT = 8


def check_promise():
    group = LateRouterGroup(SITE_COUNT)
    group.update_delay_s = 0 if IS_CONTROL else 0.7
    gateway = f"{group.get_holder_host(0)}-gateway"
    group.run_ctl("drain", gateway)
    time.sleep(4)
    flows = [group.create_flow(index, "down", 50, (200,)) for index in range(SITE_COUNT) for _ in range(FLOW_COUNT)]
    streams, _, counters = record_trigger(group, flows, lambda: group.run_ctl("undrain", gateway), 0.5, 8)
    print(*counters[::FLOW_COUNT], sep="\n")
    return compare_values(0, sum(len(stream.list_missing_numbers()) for stream in streams))


run_test(check_promise)
