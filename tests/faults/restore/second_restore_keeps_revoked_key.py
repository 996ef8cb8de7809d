#!/usr/bin/python3 -B
"""LEDGER-3, SUB-11: a key that the restored backup has revoked stays revoked, unless an operator has set it since.

An old backup with an unfinished rotation to that key was restored by mistake, and the router with the revoked key dials
before the restore of the newest backup. With --control, it dials only afterwards.
"""

from fixture.restore import ALL_ROLES, connect_site, create_group, restore_ledger
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.second_restore import restore_stopped_group
from fixture.system import poll_until


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger"], 3: ["ledger"]}, "100.64.0.0/16 --shards 2")
    group.start_data_plane()
    first_key, revoked_key, expected_key = (
        group.run_ctl(f"key generate {name}.key")["public_key"] for name in ("first", "farm", "new")
    )
    group.run_ctl(f"subscriber add farm --public-key {first_key}")
    group.run_ctl(f"subscriber rotate-key farm --public-key {revoked_key}")
    group.run_ctl("ledger backup old")
    group.run_ctl(f"subscriber rotate-key farm --revoke --public-key {expected_key}")
    group.run_ctl("ledger backup newest")
    restore_stopped_group(group, "old")
    if not IS_CONTROL:
        connect_site(group, "farm")
    restore_ledger(group, "newest")
    group.wait_for_data_plane()
    if IS_CONTROL:
        group.start_site("farm")
    has_traffic = poll_until(lambda: group.can_ping("farm"), 8)
    return compare_values((expected_key, False), (group.read_subscribers()["farm"]["public_key"], has_traffic))


run_test(check_promise)
