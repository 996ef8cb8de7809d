#!/usr/bin/python3 -B
"""ORDER-8, MON-1, GATEWAY-12: a host without a link-local address delivers downstream IPv6, or reports that it cannot.

The holder's host has the static IPv4 and IPv6 addresses of the deployment guide and no link-local address, as with
systemd-networkd's LinkLocalAddressing=no. Its BIRD restarts, and the flows start when the shard is back at that host.
The host then gets `later_address`. --control keeps the original link-local address, or adds no second global one.
"""

from functools import partial

from fixture.missing_link_local import check_downstream_ipv6
from fixture.runner import IS_CONTROL, run_cases

LINK_LOCAL_ADDRESS = "fe80::99/64"
# It is outside the router's prefix on that link.
GLOBAL_ADDRESS = None if IS_CONTROL else "2001:db8:9999::5/64"

CASES = {
    "host_without_link_local_loses_ipv6": partial(check_downstream_ipv6, IS_CONTROL),
    "late_link_local_address_loses_ipv6": partial(check_downstream_ipv6, IS_CONTROL, LINK_LOCAL_ADDRESS),
    "restart_after_late_link_local_address_loses_ipv6": partial(
        check_downstream_ipv6, IS_CONTROL, LINK_LOCAL_ADDRESS, restarts_gateway=True
    ),
    "second_global_address_loses_ipv6": partial(check_downstream_ipv6, False, GLOBAL_ADDRESS, duration_s=4),
    "restart_with_second_global_address_loses_ipv6": partial(
        check_downstream_ipv6, False, GLOBAL_ADDRESS, restarts_gateway=True
    ),
}
run_cases(CASES)
