#!/usr/bin/python3 -B
"""A crashed gateway must lose at most 1 s of downstream packets in each family, even if the routers run no BFD.

core-1, which has the lowest id, holds the site's shard and loses power. Its routes stay for the BGP hold time.
--control keeps BFD.
"""

import time

from fixture.routed_group import Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.small_group import SmallDeployment
from fixture.system import SetupError

PACKET_RATE = 100


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment("bgp.hold_time_s = 240\n")
    group.start_small_group(lambda: [group.disable_bfd(name) for name in group.router_names if not IS_CONTROL])
    group.wait_for_placement()
    addresses = group.add_site("farm", f"--address {group.select_address('core-1')}")
    if group.get_holder("farm") != "core-1":
        raise SetupError(f"core-1 does not hold the shard of {addresses[0]}")
    streams = [open_stream_pair("farm", address, packet_rate=PACKET_RATE)[1] for address in addresses]
    traffic = Traffic(streams)
    time.sleep(2)
    group.power_off_host("core-1")
    time.sleep(5)
    traffic.stop_traffic(1)
    durations_s = [len(stream.list_missing_numbers()) / PACKET_RATE for stream in streams]
    return max(durations_s) <= 1, format_result("at most 1 s of loss", f"{durations_s} s (IPv4, IPv6)")


run_test(check_promise)
