#!/usr/bin/python3 -B
"""AGENT-5 and AGENT-8: in a fallback, the router's own connections use the default route with the lowest metric.

Both modems lease the same address. wan0 is metered, and has the higher metric. The only server crashes under an outage
policy of 5 s, and the router opens 64 TCP connections. With --control the uplinks have different addresses.
"""

import socket

from fixture.metered_uplink import DESTINATIONS, check_packet_counts, start_fallback
from fixture.runner import run_test
from fixture.system import open_socket


def check_fallback():
    start_fallback("tcp", has_default_routes=True)
    for destination in DESTINATIONS:
        with open_socket("site", socket.SOCK_STREAM | socket.SOCK_NONBLOCK) as client:
            client.connect_ex(destination)
    return check_packet_counts()


run_test(check_fallback)
