#!/usr/bin/python3 -B
"""GATEWAY-2 and ORDER-6: a bundle must resume within 3 s of a gateway fault, and keep what its site sends meanwhile.

One host is a bundle's owner and holder. It cannot reach the ledger's client port for 6 s, and its gateway is paused
for 1 s at the start. The ledger keeps its quorum, and the standby serves after 0.6 s. --control leaves the port
reachable.
"""

import signal
import time

from fixture.ledger_filter import filter_ledger_port, select_owner_and_holder
from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test


def check_promise():
    group = Deployment(12, router_count=1)
    time.sleep(2)
    host, site_index = select_owner_and_holder(group)

    def pause_gateway():
        with filter_ledger_port(host, "accept" if IS_CONTROL else "drop"):
            group.signal_service(host, "gateway", signal.SIGSTOP)
            time.sleep(1)
            group.signal_service(host, "gateway", signal.SIGCONT)
            time.sleep(5)

    flows = [group.create_flow(site_index, "up", 100, (200,))]
    (stream,), _, (counters,) = record_trigger(group, flows, pause_gateway, 1, 1)
    stall_s, missing_count = stream.find_longest_gap()[0], len(stream.list_missing_numbers())
    return stall_s <= 3 and missing_count <= 50, format_result(
        "a stall of at most 3 s, and at most 50 missing packets",
        f"{stall_s:.2f} s and {missing_count} of {len(stream.send_times)}, {counters}",
    )


run_test(check_promise)
