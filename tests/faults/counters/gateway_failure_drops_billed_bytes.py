#!/usr/bin/python3 -B
"""RADIUS-12, COUNT-5: down_bytes covers what a site has received, if only a gateway fails and every server runs.

Each round kills one gateway and restarts it. --all kills all gateways for 1 s. --control kills nothing.
"""

import signal
import sys
import time

from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test

SITE_COUNT = 12
ROUND_COUNT = 1 if IS_CONTROL else 3


def check_usage():
    group = Deployment(SITE_COUNT)
    time.sleep(2)
    flows = [
        group.create_flow(index, direction, 50, (1000,)) for direction in ("down", "up") for index in range(SITE_COUNT)
    ]

    def restart_gateways(hosts):
        for host in hosts:
            group.signal_service(host, "gateway", signal.SIGKILL)
        time.sleep(1 if len(hosts) > 1 else 0.2)
        for host in hosts:
            group.processes[host, "gateway"].wait()
            group.start_service(host, "gateway")

    def list_owners():
        return [(bundle["owner"], bundle["epoch"]) for bundle in map(group.read_bundle, range(SITE_COUNT))]

    unbilled_bytes = 0
    for round_index in range(ROUND_COUNT):
        group.wait_for_standbys()
        hosts = [] if IS_CONTROL else group.hosts if "--all" in sys.argv else [group.hosts[round_index]]
        earlier_owners = list_owners()
        streams, _, counter_rows = record_trigger(group, flows, lambda: restart_gateways(hosts), 1.3, tail_s=6)
        for index, (earlier, later) in enumerate(zip(earlier_owners, list_owners())):
            missing_bytes = max(streams[index].sum_received_bytes() - counter_rows[index]["bytes"], 0)
            unbilled_bytes += missing_bytes
            if missing_bytes or earlier != later:
                print(f"site-{index}: {missing_bytes=} {earlier=} {later=} counters={counter_rows[index]}")
        if unbilled_bytes:
            break
    return unbilled_bytes == 0, format_result("0 unbilled bytes", f"{unbilled_bytes} in round {round_index + 1}")


run_test(check_usage)
