#!/usr/bin/python3 -B
"""GATEWAY-2: a shard must resume within 3 s if its holder loses its routes and its standby fails too.

BIRD stops on the hosts of the holder and the standby. The third gateway is healthy, and the ledger and all servers
run. --control kills those two gateways instead.
"""

import signal

from fixture.runner import IS_CONTROL, run_test
from fixture.single_shard import SingleShardGroup


def check_promise():
    group = SingleShardGroup()

    def stop_services():
        for host in (group.standby_host, group.holder_host):
            group.signal_service(host, "gateway" if IS_CONTROL else "bird", signal.SIGKILL)

    return group.check_resumption(stop_services)


run_test(check_promise)
