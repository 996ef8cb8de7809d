#!/usr/bin/python3 -B
"""MAINT-1 and MAINT-6: a shard's second handover must end no term, and stall no longer than a gateway fault (1 s).

The owner's host cannot reach the ledger's client port, and its own gateway is drained. The holder is drained, and then
its successor. --control leaves the second drain out.
"""

import time

from fixture.ledger_filter import filter_ledger_port
from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test


def check_promise():
    group = Deployment(1, host_count=5, router_count=1)
    owner_host = group.get_owner_host(0)
    group.run_ctl("drain", f"{owner_host}-gateway")

    def drain_holders():
        with filter_ledger_port(owner_host, "drop"):
            for _ in range(1 if IS_CONTROL else 2):
                group.run_ctl("drain", f"{group.get_holder_host(0)}-gateway")
            time.sleep(3)

    (stream,), _, (counters,) = record_trigger(group, [group.create_flow(0, "down", 100)], drain_holders, 1, 1)
    stall_s = stream.find_longest_gap()[0]
    return stall_s <= 1, format_result("a stall of at most 1 s", f"{stall_s:.2f} s, {counters}")


run_test(check_promise)
