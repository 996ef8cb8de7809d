#!/usr/bin/python3 -B
"""GATEWAY-2: a shard must resume within 3 s if its holder's host fails while another host lacks the ledger.

The standby's host loses the ledger's client port, and 15 s later the holder's host loses power. The ledger keeps its
quorum, and the third host is healthy. --control leaves the port reachable.
"""

import time

from fixture.ledger_filter import filter_ledger_port
from fixture.runner import IS_CONTROL, run_test
from fixture.single_shard import SingleShardGroup


def check_promise():
    group = SingleShardGroup()
    with filter_ledger_port(group.standby_host, "accept" if IS_CONTROL else "drop"):
        time.sleep(15)
        return group.check_resumption(lambda: group.power_off_hosts(group.holder_host))


run_test(check_promise)
