#!/usr/bin/python3 -B
"""GATEWAY-12: a holder without a link-local address must keep its IPv6 routes if it gets a second global address.

The new address is outside the router's prefix on that link. The gateway then restarts. --control adds no address.
"""

from fixture.missing_link_local import check_downstream_ipv6
from fixture.runner import IS_CONTROL, run_test

ADDRESS = None if IS_CONTROL else "2001:db8:9999::5/64"

run_test(lambda: check_downstream_ipv6(False, ADDRESS, restarts_gateway=True))
