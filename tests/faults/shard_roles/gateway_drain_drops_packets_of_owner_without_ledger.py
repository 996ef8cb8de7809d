#!/usr/bin/python3 -B
"""MAINT-1 and MAINT-6: while the ledger has a quorum, a gateway's handover must lose no packet.

The owner's host cannot reach the ledger's client port for 4 s. Meanwhile the holder, which is on another host, is
drained. --control leaves the port reachable.
"""

import threading
import time

from fixture.ledger_filter import filter_ledger_port
from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test

SITE_COUNT = 6


def check_promise():
    group = Deployment(SITE_COUNT, router_count=1)
    time.sleep(2)
    index = next(index for index in range(SITE_COUNT) if group.get_owner_host(index) != group.get_holder_host(index))

    def drain_holder():
        with filter_ledger_port(group.get_owner_host(index), "accept" if IS_CONTROL else "drop"):
            arguments = ("drain", f"{group.get_holder_host(index)}-gateway")
            threading.Thread(target=group.try_ctl, args=arguments, daemon=True).start()
            time.sleep(4)

    (stream,), _, (counters,) = record_trigger(group, [group.create_flow(index, "down", 100)], drain_holder, 1, 1)
    missing_count = len(stream.list_missing_numbers())
    return missing_count == 0, format_result(
        "no missing packet", f"{missing_count}, a stall of {stream.find_longest_gap()[0]:.2f} s, {counters}"
    )


run_test(check_promise)
