#!/usr/bin/python3 -B
"""ORDER-8 and MON-1: a host whose link-local address was late must deliver downstream IPv6 after a gateway's restart.

The holder's host gets its link-local address during its BGP session, and its gateway then restarts. --control keeps the
original link-local address.
"""

from fixture.missing_link_local import check_downstream_ipv6
from fixture.runner import IS_CONTROL, run_test

run_test(lambda: check_downstream_ipv6(IS_CONTROL, "fe80::99/64", restarts_gateway=True))
