#!/usr/bin/python3 -B
"""LEDGER-3, COUNT-7: reported usage must not fall in a restore while a host runs with the ledger's checkpoint.

Two of the three hosts lose power and their disks, and boot again. With --control, only their ledger members do.
"""

import json
import shutil
import signal
import time

from fixture.recorded_group import Deployment, Recorder
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import SetupError, wait_until

SITE_COUNT = 12
FAILED_HOSTS = ("core-2", "core-3")


def read_up_bytes(group: Deployment) -> list[int]:
    for (host, service), process in list(group.processes.items()):
        if process.poll() is not None:
            group.start_service(host, service)
    result = group.try_ctl("subscriber", "usage")
    return [row["up_bytes"] for row in json.loads(result.stdout)["usage"]] if result.returncode == 0 else []


def check_promise() -> tuple[bool, str]:
    group = Deployment(SITE_COUNT)
    backup_path = group.directory / "backup"
    group.run_ctl("ledger", "backup", backup_path)
    recorder = Recorder([group.create_flow(index, "up", 50, (1000,)) for index in range(SITE_COUNT)])
    time.sleep(2)
    recorder.finish_recording(2)
    expected_bytes = wait_until("the usage is complete", lambda: read_up_bytes(group))
    print(group.try_ctl("show", "gateways", is_json=False).stdout)
    if not IS_CONTROL:
        group.power_off_hosts(*FAILED_HOSTS)
    for host in FAILED_HOSTS:
        group.signal_service(host, "ledger", signal.SIGKILL)
    time.sleep(1)
    for host in FAILED_HOSTS:
        shutil.rmtree(f"/run/{group.directory.name}-{host}")
        group.set_host_link(host, True)
        for service in ["ledger"] if IS_CONTROL else group.list_services(host):
            group.start_service(host, service)
    time.sleep(3)
    result = group.try_ctl("--timeout", 30, "ledger", "restore", backup_path)
    if result.returncode != 0:
        raise SetupError(result.stderr)
    print(result.stderr)
    for service in ("server", "gateway"):
        group.processes["core-1", service].wait(20)
    return compare_values(expected_bytes, wait_until("the usage is complete", lambda: read_up_bytes(group)))


run_test(check_promise)
