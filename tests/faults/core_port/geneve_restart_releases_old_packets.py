#!/usr/bin/python3 -B
"""BRIEF-2, ORDER-3 and GATEWAY-1: a crashed gateway's packets must not reach the core after those of its successor.

The holder's link to the router loses its carrier for 1.5 s. Meanwhile the gateway crashes, and starts again after the
200 ms of its systemd unit. --control starts it only after the link has returned.
"""

import signal
import time

from fixture.geneve_group import GeneveDeployment, list_order_violations
from fixture.recorded_group import record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import run_command


def crash_gateway_without_carrier(group, host):
    run_command(f"ip link set {host} down", "router-1")
    time.sleep(0.1)
    group.signal_service(host, "gateway", signal.SIGKILL)
    group.processes[host, "gateway"].wait()
    time.sleep(0.2)
    if not IS_CONTROL:
        group.start_service(host, "gateway")
    time.sleep(1.1)
    run_command(f"ip link set {host} up", "router-1")
    if IS_CONTROL:
        time.sleep(2)
        group.start_service(host, "gateway")


def check_promise():
    group = GeneveDeployment(1, has_separate_links=True)
    flows = [group.create_flow(0, "up", 200, (200,))]
    for _ in range(3):
        group.wait_for_standbys()
        time.sleep(3)
        host = group.get_holder_host(0)
        (stream,), _, _ = record_trigger(group, flows, lambda: crash_gateway_without_carrier(group, host), 1, 1)
        if violations := list_order_violations(group.take_positions()):
            late, newest = violations[0]
            return False, format_result(
                "rising (epoch, sequence number) at the core",
                f"{len(violations)} late packets, first {late[3:]} from {late[1]} after {newest[3:]} from {newest[1]}; "
                f"reorderings at the receiver: {stream.count_reordered()}",
            )
    return True, "epochs and sequence numbers only rose"


run_test(check_promise)
