#!/usr/bin/python3 -B
"""LEDGER-12, INSTALL-2: a member that was replaced must stay removed, so that any one of the three members may fail.

Host 3 fails and is replaced by host 4, as in docs/ledger.md. Host 3 later boots once more with its enabled service, and
is switched off again. Then member 2 fails.
"""

import signal
import time
from functools import partial

from fixture.ledger_group import Group
from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_cases
from fixture.system import wait_until

ROLES = {1: ALL_ROLES, 2: ["ledger"], 3: ["ledger"]}


def replace_member(group: Group, has_data_plane: bool) -> None:
    group.stop_services("ledger-3")
    group.write_files({1: ALL_ROLES, 2: ["ledger"], 4: ["ledger"]})
    group.install_files(1, 2, 4)
    group.run_ctl("ledger remove-member 10.0.0.3:2379")
    group.start_services("ledger", 4)
    group.wait_for_voters()
    for role, host_id in [("ledger", 1), ("ledger", 2)] + ([("gateway", 1), ("server", 1)] if has_data_plane else []):
        group.stop_services(f"{role}-{host_id}", signal_number=signal.SIGTERM)
        group.start_services(role, host_id)
        group.wait_for_voters()
    if has_data_plane:
        group.wait_for_data_plane()


def run_former_member(group: Group, duration_s: float) -> None:
    group.start_services("ledger", 3)
    time.sleep(duration_s)
    group.stop_services("ledger-3", signal_number=signal.SIGTERM)


def check_quorum(group: Group, command: str) -> tuple[bool, str]:
    member_count = len(group.run_etcdctl(1, "member list").splitlines())
    print("ledger status:", group.list_states())
    if "gateway-1" in group.services:
        print("problems in status:", group.run_ctl("status").get("problems"))
    group.stop_services("ledger-2")
    time.sleep(3)
    has_quorum = group.try_ctl(command).returncode == 0
    return compare_values("3 members, quorum: True", f"{member_count} members, quorum: {has_quorum}")


def check_restored_ledger(group: Group) -> tuple[bool, str]:
    group.erase_ledger(2, 4)
    print(group.run_ctl("ledger restore backup"))
    run_former_member(group, 15)
    return check_quorum(group, "pool list")


def check_without_restore() -> tuple[bool, str]:
    """With --control, host 3 does not boot again."""
    group = create_group(ROLES)
    group.start_data_plane()
    replace_member(group, has_data_plane=True)
    if not IS_CONTROL:
        run_former_member(group, 25)
    time.sleep(2)
    key = group.run_ctl("key generate farm.key")["public_key"]
    return check_quorum(group, f"subscriber add farm --public-key {key}")


def check_older_backup() -> tuple[bool, str]:
    """Before host 3 boots, the ledger is restored from a backup of before the removal. With --control it is newer."""
    group = create_group(ROLES)
    group.start_data_plane()
    group.run_ctl("ledger backup backup")
    replace_member(group, has_data_plane=True)
    if IS_CONTROL:
        group.run_ctl("ledger backup backup")
    return check_restored_ledger(group)


def check_member_that_knows_its_removal() -> tuple[bool, str]:
    """Member 3 shows `removed` and is stopped before such a restore. With --control it does not run then."""
    group = create_group(ROLES)
    group.run_ctl("ledger backup backup")
    replace_member(group, has_data_plane=False)
    if not IS_CONTROL:
        group.start_services("ledger", 3)
        wait_until("member 3 is in the state removed", lambda: "state=removed" in group.read_log("ledger-3"), 60)
        group.stop_services("ledger-3", signal_number=signal.SIGTERM)
    return check_restored_ledger(group)


CASES = {
    "removed_member_rejoins": partial(check_without_restore),
    "restore_readmits_removed_member": partial(check_older_backup),
    "removed_member_joins_restored_ledger": partial(check_member_that_knows_its_removal),
}
run_cases(CASES)
