#!/usr/bin/python3 -B
"""ORDER-11, BRIEF-9: the reserve must hold the orphans of one failed server.

The servers have max_bundles of 9, 3 and 3, and admit sites until they refuse. server-1 crashes.
--control gives each server 5.
"""

import time

from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group


def check_promise():
    group = Group()
    for max_bundles in (5, 5, 5) if IS_CONTROL else (9, 3, 3):
        group.add_servers(1, max_bundles=max_bundles)
    sites = [group.create_site() for _ in range(11)]
    for site in sites:
        site.start_process()
    time.sleep(4)
    served_sites = [site for site in sites if site.has_service(1)]
    print(group.get_bundle_counts(), group.try_ctl("status").stdout, sep="\n")
    group.servers[0].stop_process()
    time.sleep(10)
    unserved_count = sum(not site.has_service(1) for site in served_sites)
    return unserved_count == 0, (
        f"expected service for all {len(served_sites)} admitted sites after one crash; got "
        f"{unserved_count} without service after 10 s"
    )


run_test(check_promise)
