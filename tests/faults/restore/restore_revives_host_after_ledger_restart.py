#!/usr/bin/python3 -B
"""LEDGER-3, MON-1: a server stays removed after a restore if every running process has seen its removal.

Server 2 is stopped before the backup, and removed after it. The ledger's member restarts with its data. Later the
ledger is lost, and restored with server 1 and the gateway running. With --control, the member does not restart.
"""

import signal
import time

from fixture.restore import ALL_ROLES, create_group, list_server_names
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import wait_until

# A watch that has reported nothing for 60 s reads a snapshot when it reconnects.
WATCH_IDLE_TIME_S = 61
WATCH_RESTART_TIME_S = 5


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["server"]}, "100.64.0.0/16 --shards 2")
    group.start_data_plane()
    group.stop_services("server-2", signal_number=signal.SIGTERM)
    group.run_ctl("ledger backup backup")
    group.run_ctl("server remove core-2")
    time.sleep(WATCH_IDLE_TIME_S)
    if not IS_CONTROL:
        group.stop_services("ledger-1", signal_number=signal.SIGTERM)
        group.start_services("ledger")
        group.wait_for_voters()
    time.sleep(WATCH_RESTART_TIME_S)
    expected_names = list_server_names(group)
    print(group.run_ctl("status")["problems"])
    group.erase_ledger()
    result = group.try_ctl("ledger restore backup --stopped 10.0.0.2")
    print(result.stdout, result.stderr)
    wait_until("server 1 has restarted", lambda: group.services["server-1"].exit_statuses)
    group.wait_for_data_plane()
    print(group.run_ctl("status")["problems"])
    return compare_values(expected_names, list_server_names(group))


run_test(check_promise)
