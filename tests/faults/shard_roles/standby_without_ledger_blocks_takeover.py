#!/usr/bin/python3 -B
"""GATEWAY-2: a shard must resume within 3 s of its holder's crash while the ledger has a quorum.

The standby's host cannot reach the ledger's client port. 15 s later, long after the eviction of that host's server, the
holder crashes. The third gateway and two of three servers are healthy. --control leaves the port reachable.
"""

import signal
import time

from fixture.ledger_filter import filter_ledger_port
from fixture.runner import IS_CONTROL, run_test
from fixture.single_shard import SingleShardGroup


def check_promise():
    group = SingleShardGroup()
    with filter_ledger_port(group.standby_host, "accept" if IS_CONTROL else "drop"):
        time.sleep(15)
        return group.check_resumption(lambda: group.signal_service(group.holder_host, "gateway", signal.SIGKILL))


run_test(check_promise)
