#!/usr/bin/python3 -B
"""LEDGER-2, LEDGER-5: a restore from a host with a correct clock must work, whatever the clock was at the bootstrap.

The clock of `ledger bootstrap` is 9 hours ahead, as with a hardware clock in local time. With --control, it is correct.
"""

import subprocess
import time

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    roles = {1: ["ledger", "server", "gateway"], 2: ["ledger"], 3: ["ledger"]}
    group.write_files(roles)
    group.install_files(*roles)
    group.start_services("ledger")
    subprocess.run(
        [
            "faketime",
            "--exclude-monotonic",
            "-f",
            "+0h" if IS_CONTROL else "+9h",
            *group.make_ctl_command("ledger bootstrap"),
        ],
        cwd=WORK_DIRECTORY,
        check=True,
        capture_output=True,
        timeout=60,
    )
    group.run_ctl("pool add 100.64.0.0/16")
    group.add_subscriber("farm")
    group.start_data_plane()
    group.run_ctl("ledger backup backup")
    time.sleep(2)
    group.erase_ledger()
    statuses = []
    while len(statuses) < 3 and 0 not in statuses:
        result = group.try_ctl("ledger restore backup")
        print("ledger restore:", result.returncode, result.stderr.strip()[:200])
        statuses.append(result.returncode)
    time.sleep(3)
    states = group.list_states()
    return 0 in statuses and states == ["voter"] * 3, (
        f"expected exit status 0 and three voters, got the exit statuses {statuses} and the states {states}"
    )


run_test(check_promise)
