#!/usr/bin/python3 -B
"""ORDER-11, BRIEF-5, BRIEF-9: new bundles must leave the reserve for the orphans of one failed server.

Three servers with max_bundles = 3 admit 6 of 9 sites. server-1 is restarted with SIGTERM and the group is rebalanced,
as the manual says. Later, server-2 crashes. --control leaves out the restart.
"""

import signal
import time

from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group
from fixture.system import SetupError

MAX_NEW_BUNDLE_COUNT = 6


def check_promise():
    group = Group()
    servers = group.add_servers(3, max_bundles=3)
    sites = [group.create_site() for _ in range(9)]
    for site in sites:
        site.start_process()
    time.sleep(4)
    if sum(group.get_bundle_counts().values()) != MAX_NEW_BUNDLE_COUNT:
        raise SetupError(f"expected {MAX_NEW_BUNDLE_COUNT} bundles, got {group.get_bundle_counts()}")
    if not IS_CONTROL:
        servers[0].stop_process(signal.SIGTERM)
        servers[0].start_process()
        group.wait_for_servers(servers)
    print(group.try_ctl("rebalance").stdout, end="")
    time.sleep(3)
    served_sites = [site for site in sites if site.has_service(1)]
    print(group.get_bundle_counts(), group.try_ctl("status").stdout, sep="\n")
    servers[1].stop_process()
    time.sleep(20)
    unserved_sites = [site for site in served_sites if not site.has_service(1)]
    for site in unserved_sites[:1]:
        print(site.get_status_text())
    return not unserved_sites, (
        f"expected {MAX_NEW_BUNDLE_COUNT} admitted sites, and all of them with service after one crash; got "
        f"{len(served_sites)} admitted, and {len(unserved_sites)} without service 20 s after the crash"
    )


run_test(check_promise)
