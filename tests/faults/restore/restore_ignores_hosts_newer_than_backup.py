#!/usr/bin/python3 -B
"""LEDGER-3: a restore does not discard the memory of running processes that its backup does not name.

The server and the gateway first start after the backup. With --control, they start before it.
"""

from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import wait_until


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES}, "100.64.0.0/16 --shards 2")
    group.run_ctl("ledger backup backup")
    group.start_data_plane()
    if IS_CONTROL:
        group.run_ctl("ledger backup backup")
    group.add_subscriber("farm")
    wait_until("the gateway serves both shards", lambda: group.try_ctl("subscriber usage").returncode == 0)
    group.erase_ledger()
    result = group.try_ctl("ledger restore backup")
    print(result.stdout, result.stderr)
    if "--query" in result.stderr:
        group.run_ctl("ledger restore backup --query 10.0.0.1:4701")
    return compare_values(["farm"], list(group.read_subscribers()))


run_test(check_promise)
