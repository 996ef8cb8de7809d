#!/usr/bin/python3 -B
"""LEDGER-3, LEDGER-5: a server that was removed after the backup stays removed in a second restore of that backup.

Server 1 and the gateway run throughout. With --control, the backup is restored once.
"""

import signal

from fixture.ledger_group import Group
from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import wait_until

# Their writes raise the first cluster's revision above that of a restored one.
SUBSCRIBER_COUNT = 40


def restore_ledger(group: Group) -> None:
    services = [group.services[name] for name in ("server-1", "gateway-1")]
    for service in services:
        service.exit_statuses.clear()
    group.erase_ledger()
    group.run_ctl("ledger restore backup --stopped 10.0.0.2")
    wait_until("server 1 and the gateway have restarted", lambda: all(service.exit_statuses for service in services))
    group.wait_for_data_plane()


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["server"]}, "100.64.0.0/16 --shards 2")
    group.start_data_plane()
    for index in range(SUBSCRIBER_COUNT):
        group.add_subscriber(f"site{index}")
    group.stop_services("server-2", signal_number=signal.SIGTERM)
    group.run_ctl("ledger backup backup")
    group.run_ctl("server remove core-2")
    for _ in range(1 if IS_CONTROL else 2):
        restore_ledger(group)
    return compare_values(["core-1"], sorted(row["name"] for row in group.run_ctl("show servers")["servers"]))


run_test(check_promise)
