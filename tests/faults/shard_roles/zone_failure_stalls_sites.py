#!/usr/bin/python3 -B
"""Every site resumes within 3 s, with its address, when one of two points of presence fails.

The group is that of docs/zones.md. Zone east loses power. With --cut it loses the backbone and the third site, and
keeps its core link. With --backbone only the backbone fails, so both zones reach the ledger. --control has no fault.
"""

import sys
import time

from fixture.routed_group import Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import log_message, wait_until
from fixture.zoned_group import ZonedDeployment

SITE_COUNT = 6
MAX_STALL_S = 3
OBSERVATION_S = 8


def read_ready_status(group):
    """Returns None while a server is not ready, which is a true risk."""
    status = group.query_ctl("status")
    if status["servers"]["ready"] == status["servers"]["total"]:
        return status
    log_message(f"a server is not ready: {status}")
    return None


def check_promise() -> tuple[bool, str]:
    group = ZonedDeployment()
    group.start_group()
    group.wait_for_placement(gateway_count=4)
    streams = []
    for index in range(SITE_COUNT):
        addresses = group.add_site(f"site-{index}")
        streams += open_stream_pair(f"site-{index}", addresses[0], packet_rate=50)
    holders = sorted(group.get_holder(f"site-{index}") for index in range(SITE_COUNT))
    first_risks = wait_until("all servers are ready", lambda: read_ready_status(group), interval_s=1)["zones"]["risks"]
    traffic = Traffic(streams)
    time.sleep(1)
    if "--cut" in sys.argv or "--backbone" in sys.argv:
        group.drop_packets("east", ("eth2", "eth3") if "--cut" in sys.argv else ("eth2",))
    elif not IS_CONTROL:
        group.power_off_zone("east")
    time.sleep(OBSERVATION_S)
    traffic.stop_traffic(1)
    has_later_risk = bool(group.query_ctl("status")["zones"]["risks"])
    stalls = [round(stream.get_longest_stall(), 1) for stream in streams]
    order_error_count = sum(stream.count_order_errors() for stream in streams)
    print(f"holders before the fault: {holders}")
    return (
        max(stalls) <= MAX_STALL_S and order_error_count == 0 and not first_risks and has_later_risk != IS_CONTROL,
        format_result(
            f"stalls of at most {MAX_STALL_S} s, no order error, and a risk in `status` only after the fault",
            f"{stalls}, {order_error_count}, {first_risks} and {has_later_risk}",
        ),
    )


run_test(check_promise)
