#!/usr/bin/python3 -B
"""MAINT-6, GATEWAY-6, RADIUS-12: planned handovers lose nothing, and `up_bytes` is what reached the core.

Each gateway is restarted with SIGTERM in turn, without a fault. With --control, none is restarted.
"""

import time

from fixture.routed_group import CORE_NAMES, Deployment, Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, run_test
from fixture.system import log_message


def check_promise() -> tuple[bool, str]:
    deployment = Deployment()
    deployment.start_group("100.64.0.0/16 --shards 8")
    deployment.wait_for_placement()
    names = [f"site-{index}" for index in range(8)]
    streams = [open_stream_pair(name, deployment.add_site(name)[0], packet_rate=100)[0] for name in names]

    def sum_counter(key: str) -> int:
        return sum(deployment.query_ctl(f"show bundle {name}")["up"][key] for name in names)

    time.sleep(1)
    initial_count = sum_counter("delivered_packets")
    traffic = Traffic(streams)
    for host in CORE_NAMES:
        if not IS_CONTROL:
            deployment.stop_service(host, "gateway")
            log_message(f"{host} has stopped: lost_packets={sum_counter('lost_packets')}")
            deployment.start_service(host, "gateway")
        time.sleep(7)
        log_message(f"{host} runs: lost_packets={sum_counter('lost_packets')}")
    traffic.stop_traffic(2)
    received_count = sum(len(stream.arrivals) for stream in streams)
    sent_count = sum(len(stream.send_times) for stream in streams)
    billed_count, lost_count = sum_counter("delivered_packets") - initial_count, sum_counter("lost_packets")
    return billed_count == received_count and lost_count == 0, (
        f"the core received {received_count} of {sent_count} packets; billed: {billed_count}; lost: {lost_count}"
    )


run_test(check_promise)
