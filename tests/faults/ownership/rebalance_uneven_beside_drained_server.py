#!/usr/bin/python3 -B
"""MAINT-7: `rebalance` must divide the bundles in proportion to max_bundles.

Three servers have max_bundles = 6, so each admits 4 new bundles. They own 6, 2 and 0, and server-3 is drained.
--control undrains server-3 before the rebalance.
"""

from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group
from fixture.system import SetupError


def check_promise():
    group = Group()
    group.add_servers(1, max_bundles=6)
    group.connect_sites(6)
    group.add_servers(2, max_bundles=6)
    group.run_ctl("drain server-3")
    group.connect_sites(2)
    if list(group.get_bundle_counts().values()) != [6, 2, 0]:
        raise SetupError(f"expected 6, 2 and 0 bundles, got {group.get_bundle_counts()}")
    if IS_CONTROL:
        group.run_ctl("undrain server-3")
        group.wait_for_servers(group.servers)
    group.run_ctl("rebalance")
    counts = [row["bundles"] for row in group.get_server_rows().values() if row["state"] == "ready"]
    return (
        max(counts) - min(counts) <= 1,
        f"expected bundle counts of the ready servers within 1 of each other; got {counts}",
    )


run_test(check_promise)
