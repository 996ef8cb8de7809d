#!/usr/bin/python3 -B
"""INSTALL-1: the quick start must work on Debian 12, where installing stackbond-ledger starts etcd-server's own etcd.

That etcd runs here with the command and the environment of Debian's etcd.service. With --control, it does not run.
"""

import socket
import subprocess
from pathlib import Path

from fixture.ledger_group import Group, Service
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import run_command, wait_until

PLAN = Path("docs/quick-start.md").read_text().partition("cat > group.toml <<'END'\n")[2].partition("END\n")[0]


def is_port_open(port: int) -> bool:
    with socket.socket() as client:
        return client.connect_ex(("127.0.0.1", port)) == 0


def check_promise() -> tuple[bool, str]:
    if not IS_CONTROL:
        Service(
            ["env", "ETCD_NAME=core-1", f"ETCD_DATA_DIR={WORK_DIRECTORY}/debian-etcd", "etcd"],
            WORK_DIRECTORY / "etcd.log",
        )
        wait_until("Debian's etcd listens", lambda: is_port_open(2379))
    group = Group(WORK_DIRECTORY)
    group.roles = {1: ["ledger", "server", "gateway"]}
    (WORK_DIRECTORY / "group.toml").write_text(PLAN)
    run_command(f"cd {WORK_DIRECTORY}; {group.program_directory}/stackbondctl init group.toml --output-directory group")
    group.install_files(1)
    group.start_services("ledger")
    result: subprocess.CompletedProcess[str] = group.try_ctl("ledger bootstrap")
    print("ledger bootstrap:", result.stderr.strip())
    pool_status = group.try_ctl("pool add 100.64.0.0/16").returncode
    print("states:", group.list_states())
    return result.returncode == 0 and pool_status == 0, (
        f"expected exit status 0 of `ledger bootstrap` and `pool add`, got {result.returncode} and {pool_status}"
    )


run_test(check_promise)
