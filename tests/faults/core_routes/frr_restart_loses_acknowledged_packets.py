#!/usr/bin/python3 -B
"""Each upstream packet that counts as delivered reaches the core while one router's FRR restarts.

The group is that of docs/zones.md, with FRR. --control restarts nothing.
"""

import time

from fixture.routed_group import Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.zoned_group import ZONE_NUMBERS, ZonedDeployment

SITE_COUNT = 4


def check_promise():
    group = ZonedDeployment()
    group.router_daemon = "frr"
    group.start_group("100.64.0.0/16 --shards 8")
    group.wait_for_placement(gateway_count=4, stable_s=2)
    addresses = {name: group.add_site(name)[0] for name in (f"site-{index}" for index in range(SITE_COUNT))}

    def count_delivered_packets():
        return sum(group.query_ctl(f"show bundle {name}")["up"]["delivered_packets"] for name in addresses)

    time.sleep(2)
    initial_count = count_delivered_packets()
    streams = [open_stream_pair(*item)[0] for item in addresses.items()]
    traffic = Traffic(streams)
    time.sleep(1)
    for zone in () if IS_CONTROL else ZONE_NUMBERS:
        group.stop_service(f"router-{zone}", "bird")
        group.start_service(f"router-{zone}", "bird")
        time.sleep(12)
    traffic.stop_traffic(3)
    print(*(stream.format_summary() for stream in streams), sep="\n")
    arrived_count = sum(len(stream.arrivals) for stream in streams)
    delivered_count = count_delivered_packets() - initial_count
    return delivered_count <= arrived_count, format_result(f"delivered_packets <= {arrived_count}", delivered_count)


run_test(check_promise)
