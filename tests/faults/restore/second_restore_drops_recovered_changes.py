#!/usr/bin/python3 -B
"""LEDGER-3, SUB-9: a restore keeps the subscribers of a ledger member that still runs with its data.

Hosts 2 and 3 are erased twice, and host 1 keeps running. The first restore uses an older backup, and recovers every
later suspension. The second uses a newer backup, which also precedes the suspensions. --control uses the older again.
"""

import time

from fixture.ledger_group import Group
from fixture.restore import ALL_ROLES, compare_subscribers, create_group
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError


def restore_with_one_host(group: Group, path: str) -> None:
    group.stop_services("ledger-2", "ledger-3", "server-2", "server-3")
    group.start_services("ledger", 2, 3)
    group.erase_ledger(2, 3)
    group.start_services("server", 2, 3)
    time.sleep(2)
    group.run_ctl(f"--timeout 30 ledger restore {path}")
    time.sleep(3)
    group.wait_for_data_plane()


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger", "server"], 3: ["ledger", "server"]}, "100.64.0.0/16 --shards 2")
    group.import_subscribers("site", 12)
    group.start_data_plane()
    time.sleep(5)
    group.run_ctl("ledger backup older")
    group.add_subscriber("farm")
    group.run_ctl("ledger backup newer")
    for index in range(12):
        group.run_ctl(f"subscriber suspend site{index}")
    expected_rows = group.read_subscribers()
    restore_with_one_host(group, "older")
    if not compare_subscribers(group, expected_rows)[0]:
        raise SetupError("the first restore has lost a suspension")
    time.sleep(5)
    restore_with_one_host(group, "older" if IS_CONTROL else "newer")
    return compare_subscribers(group, expected_rows)


run_test(check_promise)
