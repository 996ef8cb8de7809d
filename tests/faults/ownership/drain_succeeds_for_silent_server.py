#!/usr/bin/python3 -B
"""MAINT-3, MAINT-4: `drain` must refuse if the others lack room, and succeed only when the traffic has moved.

server-2 has no free slot. server-1 drops new TCP connections while `drain server-1` runs. It remains a member and
carries traffic. --control drops no packet.
"""

import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.server_group import Group
from fixture.system import run_command

RULES = "table inet fault { chain input { type filter hook input priority 0; tcp dport 4701 tcp flags syn drop; }; }"


def check_promise():
    group = Group()
    group.add_servers(2, max_bundles=6)
    group.connect_sites(4)
    group.servers[1].reload_config(max_bundles=group.get_bundle_counts()["server-2"])
    time.sleep(1)
    if not IS_CONTROL:
        run_command("nft -f -", "server-1", input=RULES)
    result = group.try_ctl("drain server-1")
    run_command("nft flush ruleset", "server-1")
    print(f"drain server-1: exit status {result.returncode}: {result.stdout}{result.stderr}")
    time.sleep(3)
    bundle_count = group.get_bundle_counts()["server-1"]
    return result.returncode != 0 or bundle_count == 0, format_result(
        "a failure, or no bundle at server-1", f"exit status {result.returncode}, and {bundle_count} bundles 3 s later"
    )


run_test(check_promise)
