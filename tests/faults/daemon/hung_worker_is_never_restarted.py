#!/usr/bin/python3 -B
"""INSTALL-7: systemd restarts a server that hangs.

ptrace pauses the server's only worker thread. The server must then exit or stop its watchdog notifications, which this
script receives in place of systemd. With --control, the main thread is paused instead.
"""

import os
import socket
import time
from pathlib import Path

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import LIBC, SetupError

PTRACE_SEIZE, PTRACE_INTERRUPT = 0x4206, 0x4207
WATCHDOG_TIMEOUT_S = 10
OBSERVATION_TIME_S = 35


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"], 2: ["server"]})
    group.run_ctl("pool add 100.64.0.0/16 --shards 2")
    group.start_services("gateway")
    group.start_services("server", 1)
    notify_socket = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM)
    notify_socket.bind(str(WORK_DIRECTORY / "notify"))
    notify_socket.settimeout(WATCHDOG_TIMEOUT_S)
    os.environ.update(NOTIFY_SOCKET=notify_socket.getsockname(), WATCHDOG_USEC=str(WATCHDOG_TIMEOUT_S * 10**6))
    group.start_services("server", 2)
    group.wait_for_data_plane()
    pid = group.services["server-2"].process.pid
    names = {int(path.name): (path / "comm").read_text() for path in Path(f"/proc/{pid}/task").iterdir()}
    thread_id = pid if IS_CONTROL else next(key for key, name in names.items() if name.startswith("worker"))
    if LIBC.ptrace(PTRACE_SEIZE, thread_id, None, None) or LIBC.ptrace(PTRACE_INTERRUPT, thread_id, None, None):
        raise SetupError(f"ptrace of thread {thread_id} failed")
    deadline = time.monotonic() + OBSERVATION_TIME_S
    try:
        while time.monotonic() < deadline:
            notify_socket.recv(256)
    except TimeoutError:
        return True, "the watchdog expired"
    print(group.try_ctl("status").stderr)
    return False, f"expected: an exit or a watchdog timeout; got: WATCHDOG=1 for {OBSERVATION_TIME_S} s"


run_test(check_promise)
