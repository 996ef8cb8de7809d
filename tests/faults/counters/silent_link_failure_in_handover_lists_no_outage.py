#!/usr/bin/python3 -B
"""COUNT-1 and COUNT-6: a packet that a link failure of over 50 ms drops must be in a counter or in a listed outage.

A gateway gets SIGTERM, and during its handovers its link to the router drops every packet for 0.1 s, with its carrier
up. The script stops at the first violation. --control drops nothing.
"""

from fixture.handover_link import check_listed_outages
from fixture.runner import run_test
from fixture.system import run_command


def interrupt_link(host):
    chains = (
        f"chain input {{ type filter hook input priority 0; iifname {host} drop; }};"
        f"chain output {{ type filter hook output priority 0; oifname {host} drop; }};"
    )
    run_command("nft -f -; sleep 0.1; nft delete table inet fault", "router-1", input=f"table inet fault {{{chains}}}")


run_test(lambda: check_listed_outages(interrupt_link))
