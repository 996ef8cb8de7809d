#!/usr/bin/python3 -B
"""LEDGER-3, SUB-1: a restore keeps the subscribers that running servers know, and commands may run at once.

Host 1, a server, is switched off, and two members lose their disks. A second `ledger restore` starts while the first
one runs, with a different delay in each attempt. With --control, it starts after the first one has ended.
"""

import socket
import subprocess
import time

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, format_result, run_test
from fixture.system import run_command, wait_until

STAGING_PORT = 2382
RESTORE_ARGUMENTS = "ledger restore backup --stopped 10.0.0.1"


def are_members_staging(group: Group) -> bool:
    for host_id in group.list_hosts("ledger"):
        with socket.socket() as probe:
            if probe.connect_ex((f"10.0.0.{host_id}", STAGING_PORT)) != 0:
                return False
    return True


def run_two_restores(group: Group, delay_s: float) -> None:
    process = subprocess.Popen(
        group.make_ctl_command(RESTORE_ARGUMENTS), cwd=group.directory, stdout=subprocess.PIPE, text=True
    )
    wait_until("the members stage the new ledger", lambda: are_members_staging(group), 40, 0.01)
    process.wait() if IS_CONTROL else time.sleep(delay_s)
    for _ in range(5):
        result = group.try_ctl(RESTORE_ARGUMENTS)
        print(f"second command after {delay_s} s:", *result.stdout.split(), result.stderr[:80].strip())
        if result.returncode == 0 or "has a quorum" in result.stderr:
            break
        time.sleep(2)
    print("first command:", *process.communicate()[0].split(), "exit status", process.returncode)


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger(
        {1: ["server"], 2: ["ledger", "server"], 3: ["ledger", "server"], 4: ["ledger", "server", "gateway"]}
    )
    group.run_ctl("pool add 100.64.0.0/16")
    group.start_data_plane()
    group.stop_services("server-1")
    run_command(
        "nft 'add table ip off; add chain ip off input { type filter hook input priority 0; }; "
        "add rule ip off input ip daddr 10.0.0.1 tcp dport 4701 drop'"
    )
    time.sleep(3)
    for attempt, delay_s in enumerate((0.4, 0.3, 0.5, 0.2, 0.6)):
        group.run_ctl("ledger backup backup")
        group.import_subscribers(f"attempt{attempt}-", 10)
        time.sleep(1)
        expected_names = set(group.read_subscribers())
        group.erase_ledger(2, 3)
        run_two_restores(group, delay_s)
        group.wait_for_voters()
        time.sleep(2)
        group.wait_for_data_plane()
        if lost_names := expected_names - set(group.read_subscribers()):
            break
    return not lost_names, format_result("no lost subscriber", f"{len(lost_names)} lost in attempt {attempt + 1}")


run_test(check_promise)
