#!/usr/bin/python3 -B
"""AGENT-1, AGENT-8, AGENT-10: an IPv6 uplink returns to the bundle after its modem has been replaced.

wan1 gets its address and default route from router advertisements. Its modem loses power, and one with another MAC
address advertises the same prefix. The kernel keeps both default routes for the router lifetime of 1,800 s. Without
IPv6 forwarding it uses the one whose neighbour is reachable. With it, as in the LAN recipe, it ignores reachability.
With --control the modem keeps its MAC address.
"""

from functools import partial

from fixture.replaced_modem import check_second_channel
from fixture.runner import run_cases

CASES = {
    "replaced_modem_stops_ipv6_channel": partial(check_second_channel, forwards_ipv6=False),
    "replaced_modem_stops_forwarding_router": partial(check_second_channel, forwards_ipv6=True),
}
run_cases(CASES)
