#!/usr/bin/python3 -B
"""GATEWAY-2: a shard without a standby must resume within 3 s, also if its holder loses only its routes.

One of two gateways is drained, and BIRD then stops on the other's host. --control kills that gateway instead, and the
drained one takes over.
"""

import signal
import time

from fixture.runner import IS_CONTROL, run_test
from fixture.single_shard import SingleShardGroup


def check_promise():
    group = SingleShardGroup()
    group.signal_service(group.idle_host, "gateway", signal.SIGTERM)
    group.processes[group.idle_host, "gateway"].wait(20)
    group.run_ctl("gateway", "remove", f"{group.idle_host}-gateway")
    group.wait_for_standbys()
    group.run_ctl("drain", f"{group.standby_host}-gateway")
    time.sleep(3)
    service = "gateway" if IS_CONTROL else "bird"
    return group.check_resumption(lambda: group.signal_service(group.holder_host, service, signal.SIGKILL))


run_test(check_promise)
