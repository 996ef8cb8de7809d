#!/usr/bin/python3 -B
"""GATEWAY-3: a standby's failure stalls no traffic, also if most servers crash with it.

The site's owner and holder are on one host, which has no fault. The servers of the other two hosts and the shard's
standby get SIGKILL. The third gateway is drained, and the ledger keeps its quorum. --control kills only the standby.
"""

import signal
import time

from fixture.ledger_filter import select_owner_and_holder
from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test

MAX_STALL_S = 0.5


def check_promise():
    group = Deployment(1)
    holder, _ = select_owner_and_holder(group)
    other_hosts = [host for host in group.hosts if host != holder]
    for command in ("drain", "undrain"):
        for host in other_hosts:
            group.run_ctl(command, host)
    group.run_ctl("drain", f"{other_hosts[1]}-gateway")
    time.sleep(4)

    def kill_processes():
        group.signal_service(other_hosts[0], "gateway", signal.SIGKILL)
        for host in () if IS_CONTROL else other_hosts:
            group.signal_service(host, "server", signal.SIGKILL)

    (stream,), _, _ = record_trigger(group, [group.create_flow(0, "up", 100, (200,))], kill_processes)
    stall_s = stream.find_longest_gap()[0]
    return stall_s <= MAX_STALL_S, format_result(f"a stall of at most {MAX_STALL_S} s", f"{stall_s:.2f} s")


run_test(check_promise)
