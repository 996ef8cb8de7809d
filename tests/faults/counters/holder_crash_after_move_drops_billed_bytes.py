#!/usr/bin/python3 -B
"""RADIUS-12, COUNT-5: down_bytes survives a holder's crash, also if the bundle has earlier left a stalled owner.

An owner cannot send on its trunks for 1.3 s, so its bundles move. Their counters settle, and a holder on another host
is then killed. Only that crash is checked. --control leaves the stall out.
"""

import signal
import time

from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import run_command

SITE_COUNT = 12
STALL_DURATION_S = 1.3


def check_promise():
    group = Deployment(SITE_COUNT)
    time.sleep(2)
    flows = [group.create_flow(index, "down", 200, (1000,)) for index in range(SITE_COUNT)]

    placements = [(group.get_owner_host(index), group.get_holder_host(index)) for index in range(SITE_COUNT)]
    owner, holder = max((pair for pair in placements if pair[0] != pair[1]), key=placements.count)

    def stall_trunks():
        verdict = "accept" if IS_CONTROL else "drop"
        rules = f"chain output {{ type filter hook output priority 0; tcp dport {{ 4703, 4804 }} {verdict}; }}"
        run_command("nft -f -", owner, input=f"table inet fault {{ {rules}; }}")
        time.sleep(STALL_DURATION_S)
        run_command("nft delete table inet fault", owner)

    def measure_unbilled_bytes(apply_trigger):
        streams, _, counters = record_trigger(group, flows, apply_trigger, 1.3)
        byte_counts = [stream.sum_received_bytes() - row["bytes"] for stream, row in zip(streams, counters)]
        print(f"received minus billed bytes: {byte_counts}")
        return sum(max(count, 0) for count in byte_counts)

    measure_unbilled_bytes(stall_trunks)
    byte_count = measure_unbilled_bytes(lambda: group.signal_service(holder, "gateway", signal.SIGKILL))
    return byte_count == 0, format_result("0 unbilled bytes", byte_count)


run_test(check_promise)
