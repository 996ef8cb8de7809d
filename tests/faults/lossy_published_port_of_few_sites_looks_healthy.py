#!/usr/bin/python3 -B
"""A server's partial loss ends within 2 s, and `status` names it.

The host of one of three servers drops 70% of the datagrams to its channel port. Two of the group's four sites send
through that server.
"""

from fixture.lossy_owner import check_resumption
from fixture.runner import run_test

run_test(lambda: check_resumption(3, "4700", ingress_site_count=2))
