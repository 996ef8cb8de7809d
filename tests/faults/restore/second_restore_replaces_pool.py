#!/usr/bin/python3 -B
"""SUB-2, LEDGER-3: a restore keeps each pool of its backup, once.

An old backup that lacks two pools was restored by mistake, and the operator adds the second of them again before the
restore of the newest backup. With --control, the operator adds the first.
"""

from fixture.restore import ALL_ROLES, create_group, restore_ledger
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.second_restore import restore_stopped_group

POOLS = ["100.64.0.0/16", "100.65.0.0/16", "100.66.0.0/16"]


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger"], 3: ["ledger"]}, f"{POOLS[0]} --shards 2")
    group.start_data_plane()
    group.add_subscriber("farm")
    group.run_ctl("ledger backup old")
    for pool in POOLS[1:]:
        group.run_ctl(f"pool add {pool} --shards 2")
    group.run_ctl("ledger backup newest")
    restore_stopped_group(group, "old")
    group.run_ctl(f"pool add {POOLS[1 if IS_CONTROL else 2]} --shards 2")
    restore_ledger(group, "newest")
    return compare_values(POOLS, [row["ipv4_prefix"] for row in group.run_ctl("pool list")["pools"]])


run_test(check_promise)
