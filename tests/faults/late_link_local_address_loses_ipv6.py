#!/usr/bin/python3 -B
"""ORDER-8 and MON-1: a host whose link-local address is late must deliver downstream IPv6, or report that it cannot.

The holder's host has no link-local address when its BIRD restarts, and gets one when the shard is back at that host.
--control keeps the original link-local address.
"""

from fixture.missing_link_local import check_downstream_ipv6
from fixture.runner import IS_CONTROL, run_test

run_test(lambda: check_downstream_ipv6(IS_CONTROL, later_address="fe80::99/64"))
