#!/usr/bin/python3 -B
"""COUNT-2, BRIEF-3, ORDER-6: a failover loses only packets in flight, and `rate_plan` counts only packets above the
plan.

A site with a plan of 2 Mbit/s sends a constant 1.8 Mbit/s upstream. Its gateway is killed and started again, at most
four times. With --owner its owner is killed instead. --control does the same without a rate plan.
"""

import signal
import sys
import time

from fixture.routed_group import INTERNET_ADDRESS, Deployment, Stream, Traffic
from fixture.runner import IS_CONTROL, run_test
from fixture.system import log_message

MAX_ROUND_COUNT = 4


def test_failover():
    service = "server" if "--owner" in sys.argv else "gateway"
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    address, _ = deployment.add_site("farm", "" if IS_CONTROL else "--up-mbps 2")
    for round_index in range(MAX_ROUND_COUNT):
        # 225 IP packets of 1,000 bytes a second.
        stream = Stream("farm", address, "internet", INTERNET_ADDRESS, packet_rate=225, payload_size=972)
        traffic = Traffic([stream])
        time.sleep(5)
        bundle = deployment.query_ctl("show bundle farm")
        earlier_count = bundle["up"]["lost_packets_by_reason"]["rate_plan"]
        host = bundle["owner"] if service == "server" else deployment.get_holder("farm")
        log_message(f"killing the {service} of {host}; rate_plan is {earlier_count}")
        deployment.stop_service(host, service, signal.SIGKILL)
        time.sleep(1)
        deployment.start_service(host, service)
        time.sleep(6)
        traffic.stop_traffic(3)
        log_message(stream.format_summary())
        dropped_count = (
            deployment.query_ctl("show bundle farm")["up"]["lost_packets_by_reason"]["rate_plan"] - earlier_count
        )
        if dropped_count:
            break
    return dropped_count == 0, (
        f"expected: a site at 90% of its plan loses no packet as rate_plan when its {service} crashes; got: "
        f"{dropped_count} "
        f"lost as rate_plan, and {len(stream.list_missing_numbers())} missing, in round {round_index + 1}"
    )


run_test(test_failover)
