#!/usr/bin/python3 -B
"""LEDGER-2, SUB-9: no subscriber returns to a state before the backup if no server or gateway runs in the restore.

Every disk is lost, and the server and the gateway stay stopped. The operator restores an old daily file by mistake,
erases a majority of the disks as a restore requires, and restores the newest file. --control erases all disks.
"""

from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test


def read_settings(group) -> dict[str, tuple[str, bool]]:
    return {name: (row["address"], row["suspended"]) for name, row in group.read_subscribers().items()}


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger"], 3: ["ledger"]}, "100.64.0.0/16 --shards 2")
    group.start_data_plane()
    for name in ("farm", "mill", "barn"):
        group.add_subscriber(name)
    group.run_ctl("ledger backup old")
    for command in ("suspend farm", "remove mill", "set barn --address 100.64.0.100"):
        group.run_ctl(f"subscriber {command}")
    group.run_ctl("ledger backup newest")
    expected_settings = read_settings(group)
    group.stop_services("server-1", "gateway-1")
    group.erase_ledger()
    group.run_ctl("--timeout 30 ledger restore old --stopped 10.0.0.1")
    group.wait_for_voters()
    group.erase_ledger(*((1, 2, 3) if IS_CONTROL else (2, 3)))
    print(group.try_ctl("--timeout 30 ledger restore newest --stopped 10.0.0.1").stderr)
    return compare_values(expected_settings, read_settings(group))


run_test(check_promise)
