#!/usr/bin/python3 -B
"""MAINT-4: `drain` must refuse without --force if the other servers lack room.

Two servers own 3 bundles each. A reload lowers max_bundles of server-2 to 2, which drops no bundle.
--control lowers it to 3, which also leaves no free slot.
"""

import time

from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group
from fixture.system import SetupError


def check_promise():
    group = Group()
    group.add_servers(2, max_bundles=6)
    group.connect_sites(6)
    if list(group.get_bundle_counts().values()) != [3, 3]:
        raise SetupError(f"expected 3 bundles per server, got {group.get_bundle_counts()}")
    group.servers[1].reload_config(max_bundles=3 if IS_CONTROL else 2)
    time.sleep(1)
    result = group.try_ctl("drain server-1")
    print(f"drain server-1: exit status {result.returncode}: {result.stdout}{result.stderr}")
    state = group.get_server_rows()["server-1"]["state"]
    has_route = 147 in group.servers[0].list_route_tables()
    return state == "ready", (
        f"expected a refusal, and server-1 ready with its route; got state {state}, " f"route announced: {has_route}"
    )


run_test(check_promise)
