#!/usr/bin/python3 -B
"""If the routers reject the gateways' IPv6 routes, `status` must say so and the shard must have an open outage.

IPv4 must lose nothing, and no shard may move. --control keeps the routers' files.
"""

import time

from fixture.routed_group import Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.small_group import SmallDeployment


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment()

    def reject_routes() -> None:
        for name in group.router_names if not IS_CONTROL else []:
            path = group.get_directory(name) / "bird.conf"
            path.write_text(path.read_text().replace("ipv6 { import filter { ", "ipv6 { import filter { reject; "))

    group.start_small_group(reject_routes)
    group.wait_for_placement()
    addresses = group.add_site("farm")
    placement = group.read_placement()
    ipv4_stream, ipv6_stream = (open_stream_pair("farm", address, packet_rate=50)[1] for address in addresses)
    traffic = Traffic([ipv4_stream, ipv6_stream])
    time.sleep(5)
    traffic.stop_traffic(1)
    problems = group.list_problems("core_path")
    outages = group.query_ctl("show bundle farm")["gateway_outages"]
    print(f"{problems=} {outages=}")
    return compare_values(
        {"lacks_ipv6": not IS_CONTROL, "routers": 0 if IS_CONTROL else 2, "is_open": not IS_CONTROL, "ipv4_loss": 0}
        | {"placement": placement},
        {
            "lacks_ipv6": not ipv6_stream.arrivals,
            "routers": sum(message.startswith("router") and "IPv6" in message for message in problems),
            "is_open": any(outage["end"] is None for outage in outages),
            "ipv4_loss": len(ipv4_stream.list_missing_numbers()),
            "placement": group.read_placement(),
        },
    )


run_test(check_promise)
