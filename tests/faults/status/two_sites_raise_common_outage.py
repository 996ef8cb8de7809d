#!/usr/bin/python3 -B
"""SITE-5: `sites_offline` needs at least 3 sites.

Two of six sites are the only ones of their region, and are switched off. --control gives that region a third site,
which stays online.
"""

import time

from fixture.runner import IS_CONTROL, Expected, format_result, run_test
from fixture.server_group import Group


def check_problems():
    group = Group()
    group.add_servers(1)
    sites = group.connect_sites(3 if IS_CONTROL else 2, options="--label region=island")
    group.connect_sites(3 if IS_CONTROL else 4, options="--label region=north")
    time.sleep(2)
    for site in sites[:2]:
        site.stop_process()
    time.sleep(15)
    messages = [row["message"] for row in group.run_ctl("status")["problems"] if row["code"] == "sites_offline"]
    return not messages, format_result("no sites_offline for 2 sites", messages)


run_test(check_problems, Expected.FAILURE)
