#!/usr/bin/python3 -B
"""AGENT-1, AGENT-10: an IPv6 uplink of a router with the LAN recipe returns after its modem has been replaced.

The trigger is that of replaced_modem_stops_ipv6_channel. With IPv6 forwarding on, the kernel ignores the reachability
of routers. With --control the modem keeps its MAC address.
"""

from fixture.replaced_modem import check_second_channel
from fixture.runner import run_test

run_test(lambda: check_second_channel(forwards_ipv6=True))
