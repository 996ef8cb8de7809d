#!/usr/bin/python3 -B
"""MAINT-1: SIGTERM of a server loses no packet while its route changes wait for the kernel's RTNL lock.

That lock is common to all namespaces, so strace delays each route change by 1 s instead. --control delays it by 1 ms.
"""

import os
import signal
import subprocess
import time
from pathlib import Path

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.server_group import Group, Stream, finish_streams
from fixture.system import wait_until

NETLINK_DELAY_US = 1000 if IS_CONTROL else 1_000_000
# The server's first netlink sockets are those of its RouteAnnouncer. The requests on later ones take no lock.
ANNOUNCER_SOCKET_COUNT = 4


def delay_netlink_requests(process_id):
    directory = Path(f"/proc/{process_id}")
    sockets = [f"socket:[{line.split()[-1]}]" for line in (directory / "net/netlink").read_text().splitlines()[1:]]
    files = [os.readlink(path) for path in sorted((directory / "fd").iterdir(), key=lambda path: int(path.name))]
    subprocess.Popen(
        ["strace", "--quiet", "--output=/dev/null", "--follow-forks", f"--attach={process_id}", "--trace=sendto"]
        + [f"--inject=sendto:delay_enter={NETLINK_DELAY_US}"]
        + [f"--trace-path={name}" for name in files if name in sockets][:ANNOUNCER_SOCKET_COUNT]
    )
    wait_until("strace is attached", lambda: "TracerPid:\t0" not in (directory / "status").read_text())


def check_promise():
    group = Group()
    servers = group.add_servers(3)
    (site,) = group.connect_sites(1, (10, 20))
    owner = group.find_owner(site)
    delay_netlink_requests(owner.process.pid)
    streams = [Stream(site, direction, 200) for direction in ("up", "down")]
    time.sleep(2)
    owner.stop_process(signal.SIGTERM)
    time.sleep(1)
    missing_counts = [result["missing"] for result in finish_streams(streams)]
    is_evicted = any("evicted" in server.read_log() for server in servers)
    return compare_values(([0, 0], False), (missing_counts, is_evicted))


run_test(check_promise)
