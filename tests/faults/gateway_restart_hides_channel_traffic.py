#!/usr/bin/python3 -B
"""MON-9, MON-10: a channel's Prometheus counters rise by its traffic, also after a restart of the gateway.

After a scrape the gateway restarts, which starts a new term in the same epoch. Before the next scrape, the site
receives more datagrams than in its first term. --control does not restart the gateway.
"""

from fixture.channel_counters import check_increase_after_restart
from fixture.runner import run_test

run_test(lambda: check_increase_after_restart("gateway"))
