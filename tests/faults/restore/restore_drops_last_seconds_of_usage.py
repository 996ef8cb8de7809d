#!/usr/bin/python3 -B
"""LEDGER-3: with running servers and gateways, a restore keeps the counters.

A site sends and receives while two of three members lose their disks and the ledger is restored. The command reports
completeness. Its usage must then have the bytes that arrived, within 2%. With --control, the ledger is not lost.
"""

import shutil
import signal
import time

from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, format_result, run_test


def restore_ledger(group: Deployment) -> None:
    for host in group.hosts[1:]:
        group.signal_service(host, "ledger", signal.SIGKILL)
    time.sleep(0.5)
    for host in group.hosts[1:]:
        shutil.rmtree(f"/run/{group.directory.name}-{host}")
        group.start_service(host, "ledger")
    time.sleep(2)
    command_result = group.run_ctl("ledger", "restore", WORK_DIRECTORY / "backup")
    print(command_result)
    # This loop stands in for the units' Restart=.
    for _ in range(30):
        time.sleep(0.2)
        for (host, service), process in list(group.processes.items()):
            if process.poll() is not None:
                group.start_service(host, service)


def check_promise() -> tuple[bool, str]:
    group = Deployment(1, settings='server_settings = "workers = 1"')
    group.run_ctl("ledger", "backup", WORK_DIRECTORY / "backup")
    flows = [group.create_flow(0, direction, 200) for direction in ("up", "down")]
    streams, _, counters = record_trigger(group, flows, lambda: time.sleep(12) if IS_CONTROL else restore_ledger(group))
    print(counters)
    received = [stream.sum_received_bytes() for stream in streams]
    billed = [row["bytes"] for row in counters]
    holds = all(billed_bytes >= 0.98 * received_bytes for billed_bytes, received_bytes in zip(billed, received))
    return holds, format_result(f"{received} bytes up and down", billed)


run_test(check_promise)
