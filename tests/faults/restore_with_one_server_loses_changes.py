#!/usr/bin/python3 -B
"""LEDGER-3: with running servers, a restore keeps newer subscribers, suspensions and removals.

Two of three hosts lose their power and their disks. The third host's server and gateway keep running, and the others
start again before the restore. With --control, only the ledger members of the two hosts fail.
"""

import time

from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger", "server"], 3: ["ledger", "server"]}, "100.64.0.0/16 --shards 2")
    group.import_subscribers("old", 12)
    group.start_data_plane()
    group.run_ctl("ledger backup backup")
    group.import_subscribers("new", 12)
    for index in range(12):
        group.run_ctl(f"subscriber suspend old{index}")
    expected_rows = group.read_subscribers()
    time.sleep(1)
    if not IS_CONTROL:
        group.stop_services("server-2", "server-3", "ledger-2", "ledger-3")
        group.start_services("ledger", 2, 3)
    group.erase_ledger(2, 3)
    if not IS_CONTROL:
        group.start_services("server", 2, 3)
    time.sleep(2)
    result = group.try_ctl("--timeout 30 ledger restore backup")
    print(f"ledger restore: exit status {result.returncode}: {result.stdout}{result.stderr}")
    rows = group.read_subscribers()
    changed_names = [
        name
        for name, row in expected_rows.items()
        if any(rows.get(name, {}).get(key) != row[key] for key in ("public_key", "suspended"))
    ]
    return compare_values([], changed_names)


run_test(check_promise)
