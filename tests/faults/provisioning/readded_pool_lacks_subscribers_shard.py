#!/usr/bin/python3 -B
"""LEDGER-3: after a lost pool has been added again, its subscribers have service.

A pool with 8 shards is newer than the backup, and the gateway is stopped in the restore. The operator adds the pool
with 2 shards, and with 8 if that is refused. With --control, the first attempt has 8 shards.
"""

from fixture.restore import ALL_ROLES, connect_site, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import SetupError, wait_until

LOST_POOL = "100.65.0.0/16"


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES}, "100.64.0.0/16 --shards 1")
    group.start_data_plane()
    group.run_ctl("ledger backup backup")
    group.run_ctl(f"pool add {LOST_POOL} --shards 8")
    group.add_subscriber("farm", "--address 100.65.250.10")
    connect_site(group, "farm")
    group.stop_services("gateway-1")
    group.erase_ledger()
    print(group.try_ctl("ledger restore backup --stopped 10.0.0.1").stderr)
    result = group.try_ctl(f"pool add {LOST_POOL} --shards {8 if IS_CONTROL else 2}")
    print(result.stderr)
    if result.returncode != 0:
        group.run_ctl(f"pool add {LOST_POOL} --shards 8")
    group.start_services("gateway")
    group.wait_for_data_plane()
    try:
        wait_until("farm has service", lambda: group.can_ping("farm"), 20)
    except SetupError:
        print(group.try_ctl("status").stdout)
    return compare_values(True, group.can_ping("farm"))


run_test(check_promise)
