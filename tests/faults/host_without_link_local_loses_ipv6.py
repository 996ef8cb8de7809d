#!/usr/bin/python3 -B
"""ORDER-8 and MON-1: a host without a link-local address must deliver downstream IPv6, or report that it cannot.

The holder's host has the static IPv4 and IPv6 addresses of the deployment guide and no link-local address, as with
systemd-networkd's LinkLocalAddressing=no. Its BIRD restarts, and the flows start when the shard is back at that host.
--control keeps the link-local address.
"""

from fixture.missing_link_local import check_downstream_ipv6
from fixture.runner import IS_CONTROL, run_test

run_test(lambda: check_downstream_ipv6(has_link_local_address=IS_CONTROL))
