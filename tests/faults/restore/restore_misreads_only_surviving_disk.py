#!/usr/bin/python3 -B
"""LEDGER-2, LEDGER-3: the only survivor is the disk of member 1, whose etcd has had no quorum since its restart.

A subscriber is added after the backup. With --control, the backup follows it.
"""

import time
from functools import partial

from fixture.ledger_group import Group
from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_cases

ROLES = {1: ALL_ROLES, 2: ["ledger"], 3: ["ledger"]}


def add_subscriber_after_backup(group: Group) -> None:
    group.run_ctl("ledger backup backup")
    group.add_subscriber("farm")
    if IS_CONTROL:
        group.run_ctl("ledger backup backup")
    time.sleep(1)
    group.stop_services("ledger-1")


def check_former_learner() -> tuple[bool, str]:
    """Member 1 has once caught up as a learner. The operator first restores the backup of an earlier ledger."""
    group = create_group(ROLES)
    group.run_ctl("ledger backup trial.backup")
    group.erase_ledger()
    group.run_ctl("--timeout 30 ledger bootstrap")
    group.run_ctl("pool add 100.64.0.0/16")
    group.erase_ledger(1)
    group.wait_for_voters()
    add_subscriber_after_backup(group)
    group.erase_ledger(2, 3)
    group.start_services("ledger", 1)
    is_refused = "restore a backup of that one" in group.try_ctl("--timeout 30 ledger restore trial.backup").stderr
    group.run_ctl("--timeout 30 ledger restore backup")
    # The timer must not overwrite the backup of the replaced ledger.
    content = (group.directory / "backup").read_bytes()
    path_count = len({group.run_ctl("ledger backup --monthly backup")["path"] for _ in range(2)})
    is_kept = path_count == 1 and content == (group.directory / "backup").read_bytes()
    return compare_values((True, ["farm"], True), (is_refused, list(group.read_subscribers()), is_kept))


def check_damaged_disk() -> tuple[bool, str]:
    """etcd cannot open the database of member 1. The restore must finish, and name that member."""
    group = create_group(ROLES)
    add_subscriber_after_backup(group)
    group.erase_ledger(2, 3)
    path = group.get_disk(1) / "current/member/snap/db"
    if not IS_CONTROL:
        path.write_bytes(b"x" * path.stat().st_size)
    group.start_services("ledger", 1)
    result = group.try_ctl("--timeout 30 ledger restore backup")
    print(result.stderr)
    return compare_values((0, not IS_CONTROL), (result.returncode, "10.0.0.1:2379 has no keys" in result.stderr))


CASES = {
    "restore_ignores_restarted_former_learner": partial(check_former_learner),
    "restore_hides_damaged_member": partial(check_damaged_disk),
}
run_cases(CASES)
