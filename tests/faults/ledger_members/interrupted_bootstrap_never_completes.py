#!/usr/bin/python3 -B
"""INSTALL-2, INSTALL-4: after an interrupted `ledger bootstrap`, a repeat must create the ledger or report a failure.

etcd starts 1.5 s late on two members, and all members are killed in that time, as in a power failure. With --control,
nothing is killed.
"""

import shutil
import subprocess
import time

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import poll_until, wait_until


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.write_files({1: ["ledger", "server", "gateway"], 2: ["ledger"], 3: ["ledger"]})
    group.install_files(1, 2, 3)
    slow_etcd = WORK_DIRECTORY / "slow-etcd"
    slow_etcd.write_text(f'#!/bin/sh\n[ "$1" = --version ] || sleep 1.5\nexec {shutil.which("etcd")} "$@"\n')
    slow_etcd.chmod(0o700)
    for host_id in (2, 3):
        config = WORK_DIRECTORY / f"etc-{host_id}/ledger.toml"
        config.write_text(f'etcd_program = "{slow_etcd}"\n{config.read_text()}')
    group.start_services("ledger")
    first_run = subprocess.Popen(
        group.make_ctl_command("ledger bootstrap"),
        cwd=WORK_DIRECTORY,
        stdout=subprocess.DEVNULL,
        stderr=subprocess.DEVNULL,
    )
    wait_until("member 1 has a log", (group.get_disk(1) / "current/member/wal").exists)
    time.sleep(0.7)
    if not IS_CONTROL:
        first_run.kill()
        group.stop_services("ledger-1", "ledger-2", "ledger-3")
        group.start_services("ledger")
    first_run.wait()
    statuses = []
    for _ in range(3):
        statuses.append(group.try_ctl("ledger bootstrap").returncode)
        has_quorum = poll_until(lambda: group.list_states() == ["voter"] * 3, 15)
    return has_quorum, (
        f"expected three voters after the repeats, got the exit statuses {statuses} and the states "
        f"{group.list_states()}"
    )


run_test(check_promise)
