#!/usr/bin/python3 -B
"""MAINT-7, MAINT-10: `rebalance` must use the seed_bid and max_bundles that a reload has applied.

server-1 gets seed_bid = "offload" by a reload and wins all 6 bundles, so `rebalance` has nothing to move.
Then it gets seed_bid = "default" and max_bundles = 400 beside two servers with 100, so its share is 4 of 6.
--control applies the same settings by a restart.
"""

import signal
import time

from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group
from fixture.system import SetupError


def apply_settings(group, server, **settings):
    if IS_CONTROL:
        server.write_config(**settings)
        server.stop_process(signal.SIGTERM)
        server.start_process()
    else:
        server.reload_config(**settings)
    time.sleep(1)
    group.wait_for_servers([server])
    row = group.get_server_rows()[server.name]
    if any(row[key] != value for key, value in settings.items()):
        raise SetupError(f"expected {settings} in `show servers`, got {row}")


def rebalance_group(group):
    print("before:", group.get_bundle_counts())
    result = group.try_ctl("rebalance")
    print(result.stdout + result.stderr)
    return list(group.get_bundle_counts().values())


def check_promise():
    group = Group()
    server = group.add_servers(3, max_bundles=100)[0]
    apply_settings(group, server, seed_bid="offload")
    group.connect_sites(6)
    seed_counts = rebalance_group(group)
    apply_settings(group, server, seed_bid="default", max_bundles=400)
    limit_counts = rebalance_group(group)
    return seed_counts == [6, 0, 0] and limit_counts == [4, 1, 1], (
        f"expected [6, 0, 0] bundles with seed_bid = offload and [4, 1, 1] with max_bundles = 400, 100, 100; "
        f"got {seed_counts} and {limit_counts}"
    )


run_test(check_promise)
