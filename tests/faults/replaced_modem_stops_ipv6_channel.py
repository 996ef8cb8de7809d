#!/usr/bin/python3 -B
"""AGENT-1, AGENT-8: an IPv6 uplink returns to the bundle after its modem has been replaced.

wan1 gets its address and default route from router advertisements. Its modem loses power, and one with another MAC
address advertises the same prefix. The kernel keeps both default routes for the router lifetime of 1,800 s, and uses
the one whose neighbour is reachable. It does so only without IPv6 forwarding, so this router forwards only IPv4.
With --control the modem keeps its MAC address.
"""

from fixture.replaced_modem import check_second_channel
from fixture.runner import run_test

run_test(lambda: check_second_channel(forwards_ipv6=False))
