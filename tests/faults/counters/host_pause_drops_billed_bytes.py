#!/usr/bin/python3 -B
"""RADIUS-12, COUNT-5: `down_bytes` includes what a site has received, also if its owner and its holder pause together.

The server and the gateway of one host get SIGSTOP, and SIGCONT 1 s later. No process ends. The script stops at the
first shortfall. --control pauses only the server.
"""

import signal
import time

from fixture.ledger_filter import select_owner_and_holder
from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test

SITE_COUNT = 12
PAUSE_DURATION_S = 1
PAUSED_SERVICES = ("server",) if IS_CONTROL else ("server", "gateway")


def pause_services(group, host):
    for service in PAUSED_SERVICES:
        group.signal_service(host, service, signal.SIGSTOP)
    time.sleep(PAUSE_DURATION_S)
    for service in PAUSED_SERVICES:
        group.signal_service(host, service, signal.SIGCONT)


def check_promise():
    group = Deployment(SITE_COUNT)
    flows = [group.create_flow(index, "down", 100, (1000,)) for index in range(SITE_COUNT)]
    for _ in group.hosts:
        group.wait_for_standbys()
        host, _ = select_owner_and_holder(group)
        streams, _, counters = record_trigger(group, flows, lambda: pause_services(group, host), 1.3, 5)
        byte_counts = [stream.sum_received_bytes() - row["bytes"] for stream, row in zip(streams, counters)]
        print(f"received minus billed bytes after the pause of {host}: {byte_counts}")
        if max(byte_counts) > 0:
            break
    return max(byte_counts) <= 0, format_result("0 unbilled bytes", max(byte_counts))


run_test(check_promise)
