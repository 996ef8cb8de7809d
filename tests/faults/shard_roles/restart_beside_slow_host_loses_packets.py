#!/usr/bin/python3 -B
"""SIGTERM of a gateway loses no packet while another gateway works and has room.

core-3 is drained for maintenance. core-2's gateway is paused for 150 ms of each 800 ms, for 7 s. 5 s after the last
pause, core-1's gateway gets SIGTERM. With --server, the same happens to the servers. --control leaves out the pauses.
"""

import sys
import time

from fixture.routed_group import Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.small_group import SmallDeployment
from fixture.system import log_message
from fixture.gateway_checks import (
    has_drained_itself, log_status, pause_repeatedly, read_bundles, sum_counter_increases, summarize_streams,
)

SERVICE = "server" if "--server" in sys.argv else "gateway"


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment()
    group.start_small_group()
    group.wait_for_placement(stable_s=2)
    addresses = {name: group.add_site(name)[0] for name in ("site-0", "site-1", "site-2", "site-3")}
    group.run_ctl("drain core-3" if SERVICE == "server" else "drain core-3-gateway")
    time.sleep(4)
    if not IS_CONTROL:
        pause_repeatedly(group, "core-2", SERVICE)
    time.sleep(5)
    log_message(f"core-2's {SERVICE} has drained itself: {has_drained_itself(group, 'core-2', SERVICE)}")
    log_status(group)
    before = read_bundles(group, addresses)
    pairs = [open_stream_pair(name, address) for name, address in addresses.items()]
    traffic = Traffic([stream for pair in pairs for stream in pair])
    time.sleep(1)
    group.stop_service("core-1", SERVICE)
    time.sleep(5)
    traffic.stop_traffic()
    after = read_bundles(group, addresses)
    summaries = {}
    for index, direction in enumerate(("up", "down")):
        summaries[direction] = summarize_streams([pair[index] for pair in pairs])
        log_message(f"{direction} counters: {sum_counter_increases(before, after, direction)}")
    return not any(summary["missing"] for summary in summaries.values()), format_result("no missing packet", summaries)


run_test(check_promise)
