#!/usr/bin/python3 -B
"""BRIEF-3 and ORDER-6: a bundle must keep what its site sends while its gateway is paused.

The owner's host cannot reach the ledger's client port for 4 s. The holder, which is on another host, is paused for the
first 2 s. The ledger keeps its quorum. The gateway of the owner's host is drained, so the standby reaches the ledger.
--control leaves the port reachable.
"""

import signal
import time

from fixture.ledger_filter import filter_ledger_port
from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test


def check_promise():
    group = Deployment(1, router_count=1)
    owner_host = group.get_owner_host(0)
    group.run_ctl("drain", f"{owner_host}-gateway")
    holder_host = group.get_holder_host(0)

    def pause_holder():
        with filter_ledger_port(owner_host, "accept" if IS_CONTROL else "drop"):
            group.signal_service(holder_host, "gateway", signal.SIGSTOP)
            time.sleep(2)
            group.signal_service(holder_host, "gateway", signal.SIGCONT)
            time.sleep(2)

    (stream,), _, (counters,) = record_trigger(group, [group.create_flow(0, "up", 100, (200,))], pause_holder, 1, 0)
    stall_s, missing_count = stream.find_longest_gap()[0], len(stream.list_missing_numbers())
    return stall_s <= 3 and missing_count <= 50, format_result(
        "a stall of at most 3 s, and at most 50 missing packets",
        f"{stall_s:.2f} s and {missing_count} of {len(stream.send_times)}, {counters}",
    )


run_test(check_promise)
