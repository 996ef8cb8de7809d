#!/usr/bin/python3 -B
"""INSTALL-4, SUB-14: an import that changes nothing succeeds, and only a connected site needs a confirmation.

A site is suspended, and its last owner is later stopped and removed. The ledger is restored, and the operator imports
the export. With --control, the server is not removed.
"""

import signal
from functools import partial

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_cases
from fixture.system import wait_until


def remove_owner_before_backup(group: Group) -> None:
    """The whole group is stopped during the restore and the import."""
    if not IS_CONTROL:
        group.run_ctl("server remove core-2")
    group.run_ctl("ledger backup backup")
    (WORK_DIRECTORY / "export.csv").write_text(group.run_ctl("subscriber export")["csv"])
    group.stop_services("server-1", "gateway-1")
    group.erase_ledger()
    group.run_ctl("ledger restore backup --stopped 10.0.0.1 --stopped 10.0.0.2")


def remove_owner_after_backup(group: Group) -> None:
    """Only server 1 runs during the restore."""
    group.run_ctl("ledger backup backup")
    if not IS_CONTROL:
        group.run_ctl("server remove core-2")
    (WORK_DIRECTORY / "export.csv").write_text(group.run_ctl("subscriber export")["csv"])
    group.stop_services("gateway-1")
    group.erase_ledger()
    group.run_ctl("ledger restore backup --stopped 10.0.0.1")
    wait_until("server 1 has restarted", lambda: group.services["server-1"].exit_statuses)


def check_import(remove_owner_and_restore) -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"], 2: ["server"]})
    group.run_ctl("pool add 100.64.0.0/16 --shards 2")
    group.add_subscriber("farm")
    group.start_services("gateway")
    group.start_services("server", 2)
    group.start_site("farm", 2)
    group.wait_for_traffic("farm")
    group.run_ctl("subscriber suspend farm")
    group.start_services("server", 1)
    group.wait_for_data_plane()
    group.stop_services("server-2", signal_number=signal.SIGTERM)
    remove_owner_and_restore(group)
    result = group.try_ctl("subscriber import export.csv")
    print(result.stdout, result.stderr)
    return compare_values({"exit status of import": 0}, {"exit status of import": result.returncode})


CASES = {
    "import_fails_for_removed_owner": partial(check_import, remove_owner_before_backup),
    "import_fails_for_owner_removed_after_backup": partial(check_import, remove_owner_after_backup),
}
run_cases(CASES)
