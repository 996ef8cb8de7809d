#!/usr/bin/python3 -B
"""A server's partial loss ends within 2 s, and `status` names it.

The host of one of three servers drops 70% of the datagrams to its channel port. The group has four sites, so usually
fewer than three send through that server.
"""

from fixture.lossy_owner import check_resumption
from fixture.runner import Expected, run_test

run_test(lambda: check_resumption(3, "4700"), Expected.INTERMITTENT_FAILURE)
