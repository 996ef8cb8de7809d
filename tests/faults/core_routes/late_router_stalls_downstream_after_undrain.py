#!/usr/bin/python3 -B
"""MAINT-1: the shards' return after `undrain` delays downstream packets only until the last router has followed.

A proxy delays the hosts' BGP updates to router-1 by ROUTER_DELAY_S. docs/gateways.md adds that
difference to the 200 ms of a planned move. --control leaves the delay out.
"""

import time

from fixture.late_router import LateRouterGroup
from fixture.recorded_group import record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test

SITE_COUNT = 4
FLOW_COUNT = 8
ROUTER_DELAY_S = 0.7
MAX_DELAY_S = ROUTER_DELAY_S + 0.2


def check_promise():
    group = LateRouterGroup(SITE_COUNT)
    group.update_delay_s = 0 if IS_CONTROL else ROUTER_DELAY_S
    gateway = f"{group.get_holder_host(0)}-gateway"
    group.run_ctl("drain", gateway)
    time.sleep(2)
    flows = [group.create_flow(index, "down", 50, (200,)) for index in range(SITE_COUNT) for _ in range(FLOW_COUNT)]
    streams, _, _ = record_trigger(group, flows, lambda: group.run_ctl("undrain", gateway), 0.5, 7)
    print("missing packets:", sum(len(stream.list_missing_numbers()) for stream in streams))
    delay_s = max(max(stream.list_delays()) for stream in streams)
    return delay_s <= MAX_DELAY_S, format_result(f"a delay of at most {MAX_DELAY_S:.2f} s", f"{delay_s:.2f} s")


run_test(check_promise)
