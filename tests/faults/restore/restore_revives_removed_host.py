#!/usr/bin/python3 -B
"""LEDGER-3, MON-1: with running servers and gateways, a restore keeps removals, and `status` reports no false problem.

After a backup, host 3 is removed as docs/operations.md describes. With --control, the backup follows the removal.
"""

import signal
import time

from fixture.ledger_group import Group
from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test


def list_servers(group: Group) -> dict[str, str]:
    return {row["name"]: row["state"] for row in group.run_ctl("show servers")["servers"]}


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["server"], 3: ["server"]}, "100.64.0.0/16 --shards 2")
    group.add_subscriber("farm")
    group.start_data_plane()
    group.run_ctl("ledger backup backup")
    group.stop_services("server-3", signal_number=signal.SIGTERM)
    group.run_ctl("server remove core-3")
    expected_servers = list_servers(group)
    if IS_CONTROL:
        group.run_ctl("ledger backup backup")
    group.erase_ledger()
    print(group.run_ctl("ledger restore backup --stopped 10.0.0.3"))
    time.sleep(3)
    group.wait_for_data_plane()
    print(group.run_ctl("status")["problems"])
    return compare_values(expected_servers, list_servers(group))


run_test(check_promise)
