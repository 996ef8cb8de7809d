#!/usr/bin/python3 -B
"""SUB-3: the ids that a restore has skipped stay unused after a further restore with running servers.

The subscriber "mill" is newer than both backups, and is lost when the old one is restored without a running server. The
newest one is restored next. With --control, it is not.
"""

from fixture.restore import ALL_ROLES, create_group, restore_ledger
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.second_restore import restore_stopped_group


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger"], 3: ["ledger"]}, "100.64.0.0/16 --shards 2")
    group.start_data_plane()
    group.add_subscriber("farm")
    group.run_ctl("ledger backup old")
    group.add_subscriber("dairy")
    group.run_ctl("ledger backup newest")
    used_id = group.add_subscriber("mill")["id"]
    restore_stopped_group(group, "old")
    if not IS_CONTROL:
        restore_ledger(group, "newest")
    new_id = group.add_subscriber("school")["id"]
    return new_id > used_id, format_result(f"an id above {used_id}, which mill had", new_id)


run_test(check_promise)
