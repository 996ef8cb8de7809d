#!/usr/bin/python3 -B
"""COUNT-1 and COUNT-6: a packet that a link failure of over 50 ms drops must be in a counter or in a listed outage.

A gateway gets SIGTERM, and during its handovers its link to the router is down for 0.1 s. The script stops at the first
violation. --control leaves the link up.
"""

from fixture.handover_link import check_listed_outages
from fixture.runner import run_test
from fixture.system import run_command


def interrupt_link(host):
    run_command(f"ip link set {host} down; sleep 0.1; ip link set {host} up", "router-1")


run_test(lambda: check_listed_outages(interrupt_link))
