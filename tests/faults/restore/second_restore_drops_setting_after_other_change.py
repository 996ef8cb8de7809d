#!/usr/bin/python3 -B
"""LEDGER-3, SUB-9: a restore keeps the suspension of its backup unless the subscriber was resumed since.

An old backup was restored by mistake, and the subscriber gets a rate plan before the restore of the newest one. With
--control, it gets none.
"""

from fixture.restore import restore_ledger
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.second_restore import create_group_from_old_backup


def check_promise() -> tuple[bool, str]:
    group = create_group_from_old_backup("subscriber suspend farm")
    if not IS_CONTROL:
        group.run_ctl("subscriber set farm --down-mbps 10")
    restore_ledger(group, "newest")
    return compare_values(True, group.read_subscribers()["farm"]["suspended"])


run_test(check_promise)
