#!/usr/bin/python3 -B
"""MON-9, MON-10: a channel's Prometheus counters rise by its traffic, also after a restart of the agent.

After a scrape the agent restarts. Before the next scrape, the site receives more datagrams than in its first term.
--control does not restart the agent.
"""

from fixture.channel_counters import check_increase_after_restart
from fixture.runner import run_test

run_test(lambda: check_increase_after_restart("agent"))
