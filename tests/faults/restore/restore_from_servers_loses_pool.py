#!/usr/bin/python3 -B
"""LEDGER-3: a restore keeps a pool that is newer than the backup, if only a server has survived.

With --control, the gateway survives too.
"""

import time

from fixture.restore import create_group
from fixture.runner import IS_CONTROL, compare_values, run_test

POOLS = ["100.64.0.0/16", "100.65.0.0/16"]


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ["ledger", "server"], 2: ["ledger", "gateway"], 3: ["ledger"]}, f"{POOLS[0]} --shards 2")
    group.start_data_plane()
    group.run_ctl("ledger backup old")
    group.run_ctl(f"pool add {POOLS[1]} --shards 2")
    time.sleep(1)
    if not IS_CONTROL:
        group.stop_services("gateway-2")
    group.erase_ledger()
    group.run_ctl("--timeout 30 ledger restore old" + ("" if IS_CONTROL else " --stopped 10.0.0.2"))
    return compare_values(POOLS, [row["ipv4_prefix"] for row in group.run_ctl("pool list")["pools"]])


run_test(check_promise)
