#!/usr/bin/python3 -B
"""MAINT-3, LEDGER-5: a drain ends with `undrain`, and a restore stalls traffic for 1 to 3 s.

The hourly backup runs while core-1 is drained, and the operator undrains it afterwards. The other two hosts then lose
their disks, and the ledger is restored with core-1 running. With --control, the backup follows `undrain`.
"""

import shutil
import signal
import time

from fixture.routed_group import PLAN, Deployment
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test


def check_promise() -> tuple[bool, str]:
    deployment = Deployment(PLAN.replace('"threads = 2"', '"threads = 1"'))
    deployment.start_group("100.64.0.0/16 --shards 4")
    deployment.wait_for_placement()
    deployment.add_site("farm")
    names = ("core-1", "core-1-gateway")
    for name in names:
        deployment.run_ctl(f"drain {name}")
    deployment.run_ctl(f"ledger backup {WORK_DIRECTORY}/backup")
    for name in names:
        deployment.run_ctl(f"undrain {name}")
    deployment.wait_for_placement()
    if IS_CONTROL:
        deployment.run_ctl(f"ledger backup {WORK_DIRECTORY}/backup")
    for host in "core-2", "core-3":
        deployment.stop_service(host, "ledger")
    for host in "core-2", "core-3":
        for service in "gateway", "server":
            deployment.stop_service(host, service, signal.SIGKILL)
        shutil.rmtree(WORK_DIRECTORY / f"{host}.ledger.state")
        deployment.start_service(host, "ledger")
    time.sleep(2)
    result = deployment.try_ctl(f"ledger restore {WORK_DIRECTORY}/backup --stopped 10.0.0.2 --stopped 10.0.0.3")
    print("restore:", result.returncode, result.stdout, result.stderr)
    # Restart=always of the units.
    for service in "gateway", "server":
        deployment.processes["core-1", service].wait(10)
        deployment.start_service("core-1", service)
    time.sleep(12)
    status = deployment.try_ctl("status")
    print(status.stdout, status.stderr)
    has_traffic = any(deployment.can_ping("farm") for _ in range(3))
    shard_count = len(deployment.read_placement()["core-1"][0])
    return has_traffic and shard_count == 4, (
        f"expected: traffic and 4 served shards 12 s after the restore; got: has_traffic={has_traffic}, {shard_count}"
    )


run_test(check_promise)
