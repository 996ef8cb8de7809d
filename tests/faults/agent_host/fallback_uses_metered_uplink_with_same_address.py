#!/usr/bin/python3 -B
"""AGENT-5 and AGENT-8: a fallback takes a metered uplink last, also if both modems lease the same address.

The uplinks have the key `gateway` and no default route, and wan0 is metered. The only server crashes under an outage
policy of 5 s, and the LAN sends to 64 destinations. With --control the uplinks have different addresses.
"""

from fixture.metered_uplink import DESTINATIONS, check_packet_counts, start_fallback
from fixture.runner import run_test
from fixture.system import open_socket


def check_fallback():
    start_fallback("udp", has_default_routes=False)
    sender = open_socket("lan")
    for destination in DESTINATIONS:
        sender.sendto(b"test", destination)
    return check_packet_counts()


run_test(check_fallback)
