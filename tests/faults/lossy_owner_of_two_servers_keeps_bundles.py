#!/usr/bin/python3 -B
"""A server's partial loss ends within 2 s, and `status` names it.

The owner's host drops 70% of the datagrams to its channel and tunnel ports, and the group has one other server.
"""

from fixture.lossy_owner import check_resumption
from fixture.runner import run_test

run_test(lambda: check_resumption(2, "4700, 4702"))
