#!/usr/bin/python3 -B
"""LEDGER-3: with running servers, a restore keeps newer subscribers, suspensions and removals.

Two of three hosts lose their power and their disks. The third host's server and gateway keep running, and the others
start again before the restore. With --control, only the ledger members of the two hosts fail.
"""

from fixture.restore import compare_subscribers, create_group_with_one_surviving_host
from fixture.runner import IS_CONTROL, run_test


def check_promise() -> tuple[bool, str]:
    group, expected_rows = create_group_with_one_surviving_host(restarts_servers=not IS_CONTROL)
    result = group.try_ctl("--timeout 30 ledger restore backup")
    print(f"ledger restore: exit status {result.returncode}: {result.stdout}{result.stderr}")
    return compare_subscribers(group, expected_rows)


run_test(check_promise)
