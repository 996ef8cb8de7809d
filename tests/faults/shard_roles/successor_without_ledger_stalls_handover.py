#!/usr/bin/python3 -B
"""MAINT-2 and GATEWAY-2: a shard must resume within 3 s if only its successor loses the ledger in a handover.

The standby's host loses the ledger's client port just before the holder gets SIGTERM. The ledger keeps its quorum, and
the third gateway is healthy. --control leaves the port reachable.
"""

import contextlib
import signal

from fixture.ledger_filter import filter_ledger_port
from fixture.runner import IS_CONTROL, run_test
from fixture.single_shard import SingleShardGroup


def check_promise():
    group = SingleShardGroup()
    with contextlib.ExitStack() as faults:

        def stop_holder():
            faults.enter_context(filter_ledger_port(group.standby_host, "accept" if IS_CONTROL else "drop"))
            group.signal_service(group.holder_host, "gateway", signal.SIGTERM)

        return group.check_resumption(stop_holder)


run_test(check_promise)
