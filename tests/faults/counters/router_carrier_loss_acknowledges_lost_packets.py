#!/usr/bin/python3 -B
"""ORDER-6, COUNT-7: an acknowledged and billed upstream packet has reached the core, if a router loses its uplink.

The uplink of one router loses its carrier, and the Internet turns to the other. Each router fails once. --control sets
no link down.
"""

import time

from fixture.routed_group import Deployment, Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, run_test
from fixture.system import run_command


def check_promise():
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    address = deployment.add_site("site-0", "--address 100.64.7.200")[0]
    upstream, _ = open_stream_pair("site-0", address, packet_rate=200)
    run_command("sysctl -q net.ipv6.conf.all.keep_addr_on_down=1", "internet")
    time.sleep(2)
    earlier_count = deployment.query_ctl("show bundle site-0")["up"]["delivered_packets"]
    traffic = Traffic([upstream])
    for device, other_router in (("net253", "router-2"), ("net254", "router-1")):
        time.sleep(3)
        deployment.route_through([other_router])
        time.sleep(1)
        if not IS_CONTROL:
            run_command(f"ip link set {device} down", "internet")
        time.sleep(4)
        run_command(f"ip link set {device} up", "internet")
    traffic.stop_traffic(3)
    print(upstream.format_summary())
    counters = deployment.query_ctl("show bundle site-0")["up"]
    print(counters)
    excess_count = counters["delivered_packets"] - earlier_count - len(upstream.arrivals)
    arrival_ratio = len(upstream.arrivals) / len(upstream.send_times)
    return excess_count <= 0 and arrival_ratio > 0.9, (
        f"expected 0 lost packets among the delivered, and over 90% to arrive; got {excess_count}, {arrival_ratio:.0%}"
    )


run_test(check_promise)
