#!/usr/bin/python3 -B
"""MAINT-4: `drain` must refuse without --force if the others lack room.

Three servers with max_bundles = 4 own 2 bundles each. `drain server-2` follows `drain --no-wait server-1`, so server-3
would need 6 slots. --control waits for the first drain.
"""

import time

from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group, Stream


def check_promise():
    group = Group()
    group.add_servers(3, max_bundles=4)
    # A move takes one round trip while a site receives packets.
    streams = [Stream(site, "down", 50, 300) for site in group.connect_sites(6, (310, 320))]
    time.sleep(3)
    group.run_ctl(f"drain {'' if IS_CONTROL else '--no-wait'} server-1")
    result = group.try_ctl("drain server-2")
    print(
        f"drain server-2 beside {len(streams)} streams: exit status {result.returncode}: {result.stdout}{result.stderr}"
    )
    state = group.get_server_rows()["server-2"]["state"]
    return (
        state == "ready",
        f"expected a refusal, and server-2 ready; got state {state}, bundles {group.get_bundle_counts()}",
    )


run_test(check_promise)
