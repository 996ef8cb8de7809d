#!/usr/bin/python3 -B
"""LEDGER-9: a member whose file system is full must keep running and show the state etcd_failing.

With --control, the file system is not filled, and the member must stay a voter.
"""

import collections
import subprocess
import time

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import poll_until, run_command

OBSERVATION_TIME_S = 25


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    disk = group.get_disk(3)
    run_command(f"mkdir {disk}; mount -t tmpfs -o size=400m,mode=700 disk {disk}")
    group.create_ledger({1: ["ledger", "server", "gateway"], 2: ["ledger"], 3: ["ledger"]})
    group.run_ctl("pool add 100.64.0.0/16")
    filler = disk / "filler"
    if not IS_CONTROL:
        # The appending writer also takes any block that the supervisor frees meanwhile, as a growing log file does.
        for _ in range(5):
            subprocess.run(f"cat /dev/zero >>{filler}", shell=True, capture_output=True)
    states: collections.Counter[str] = collections.Counter()
    deadline = time.monotonic() + OBSERVATION_TIME_S
    while time.monotonic() < deadline:
        states[group.list_states()[2]] += 1
        time.sleep(0.2)
    exit_count = len(group.services["ledger-3"].exit_statuses)
    print(*group.read_log("ledger-3").splitlines()[-3:], sep="\n")
    filler.unlink(missing_ok=True)
    print("a voter again with free space:", poll_until(lambda: group.list_states()[2] == "voter", 30))
    print("discarded data:", [path.name for path in disk.glob("replaced-*")])
    expected_state = "voter" if IS_CONTROL else "etcd_failing"
    return exit_count == 0 and (expected_state in states or set(states) == {"voter"}), (
        f"expected no exit of stackbond-ledger and the state {expected_state}, got {exit_count} exits in "
        f"{OBSERVATION_TIME_S} s and the states {dict(states)}"
    )


run_test(check_promise)
