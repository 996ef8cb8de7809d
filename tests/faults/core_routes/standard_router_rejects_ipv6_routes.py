#!/usr/bin/python3 -B
"""ORDER-3: downstream IPv6 must arrive through routers that need a next hop as in RFC 2545, section 3.

The routers reject a route whose BGP next hop is not in fc00::/7, as the planned addresses are.
"""

import time

from fixture.routed_group import Traffic, open_stream_pair
from fixture.runner import compare_values, run_test
from fixture.small_group import SmallDeployment

FILTER_START = "ipv6 { import filter { "
RULE = "if bgp_next_hop.mask(7) != fc00:: then reject; "


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment()
    group.router_daemon = "bird"
    edit = FILTER_START, FILTER_START + RULE
    group.start_small_group(lambda: [group.edit_router_file(name, edit, edit) for name in group.router_names])
    group.wait_for_placement()
    streams = open_stream_pair("farm", group.add_site("farm")[1], packet_rate=50)
    traffic = Traffic(list(streams))
    time.sleep(2)
    traffic.stop_traffic(1)
    return compare_values([0, 0], [len(stream.list_missing_numbers()) for stream in streams])


run_test(check_promise)
