#!/usr/bin/python3 -B
"""LEDGER-2, LEDGER-4: a restore must not return an address to a state before its backup.

An old backup was restored by mistake, and only the gateway runs in the restore of the newest one. With --control, the
server runs too.
"""

from fixture.restore import connect_site
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.second_restore import create_group_from_old_backup

ADDRESS = "100.64.0.100"


def check_promise() -> tuple[bool, str]:
    group = create_group_from_old_backup(f"subscriber set farm --address {ADDRESS}")
    connect_site(group, "farm")
    if not IS_CONTROL:
        group.stop_services("server-1")
    group.erase_ledger()
    group.run_ctl("--timeout 30 ledger restore newest --stopped 10.0.0.1")
    return compare_values(ADDRESS, group.read_subscribers()["farm"]["address"])


run_test(check_promise)
