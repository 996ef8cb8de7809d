#!/usr/bin/python3 -B
"""LEDGER-3: a restore keeps a server of the backup that nobody has removed.

Server 2 is added between two backups, and is then stopped. The operator restores the older backup by mistake, and then
the newer one. Server 1 and the gateway run throughout. With --control, the newer backup is restored twice.
"""

import signal

from fixture.restore import ALL_ROLES, create_group, list_server_names, restore_ledger
from fixture.runner import IS_CONTROL, compare_values, run_test

# Their writes raise the first cluster's revision above that of a restored one.
SUBSCRIBER_COUNT = 40


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["server"]}, "100.64.0.0/16 --shards 2")
    group.start_services("gateway")
    group.start_services("server", 1)
    group.wait_for_data_plane()
    for index in range(SUBSCRIBER_COUNT):
        group.add_subscriber(f"site{index}")
    group.run_ctl("ledger backup older")
    group.start_services("server", 2)
    group.wait_for_data_plane()
    group.run_ctl("ledger backup newer")
    group.stop_services("server-2", signal_number=signal.SIGTERM)
    for backup_name in ("newer" if IS_CONTROL else "older", "newer"):
        restore_ledger(group, f"{backup_name} --stopped 10.0.0.2")
        group.wait_for_data_plane()
    return compare_values(["core-1", "core-2"], list_server_names(group))


run_test(check_promise)
