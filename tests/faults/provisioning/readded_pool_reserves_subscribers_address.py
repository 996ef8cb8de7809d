#!/usr/bin/python3 -B
"""LEDGER-2, LEDGER-3: after `pool add` has accepted a lost pool, its subscribers have service.

A pool with 2 shards is newer than the backup, and the gateways are stopped in the restore. The operator adds the pool
with 4 shards, and with 2 if that is refused. With 4 shards, farm has the last address of a block, which is the
standby's probe address. With --control, the first attempt has 2 shards.
"""

import shutil
import signal

from fixture.routed_group import CORE_NAMES, Deployment
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until

LOST_POOL = "100.64.1.0/24"
ADDRESSES = {"farm": "100.64.1.63", "barn": "100.64.1.70"}


def check_promise():
    deployment = Deployment()
    deployment.start_group("100.64.0.0/24 --shards 4")
    deployment.wait_for_placement()
    deployment.run_ctl(f"ledger backup {WORK_DIRECTORY}/backup")
    deployment.run_ctl(f"pool add {LOST_POOL} --shards 2")
    for name, address in ADDRESSES.items():
        deployment.add_site(name, f"--address {address}")
    for service in "gateway", "ledger":
        for host in CORE_NAMES:
            deployment.stop_service(host, service, signal.SIGKILL)
    for host in CORE_NAMES:
        shutil.rmtree(WORK_DIRECTORY / f"{host}.ledger.state")
        deployment.start_service(host, "ledger")
    stopped_options = " ".join(f"--stopped 10.0.0.{host[-1]}" for host in CORE_NAMES)
    print(deployment.run_ctl(f"--timeout 30 ledger restore {WORK_DIRECTORY}/backup {stopped_options}"))
    print([deployment.get_addresses(name) for name in ADDRESSES])
    if IS_CONTROL or deployment.try_ctl(f"pool add {LOST_POOL} --shards 4").returncode != 0:
        deployment.run_ctl(f"pool add {LOST_POOL} --shards 2")
    for host in CORE_NAMES:
        deployment.processes[host, "server"].wait(30)
        deployment.start_service(host, "server")
        deployment.start_service(host, "gateway")
    deployment.wait_for_placement()
    poll_until(lambda: all(map(deployment.can_ping, ADDRESSES)), 15)
    print(deployment.try_ctl("status").stdout, deployment.run_ctl("show gateways"))
    return compare_values([], [name for name in ADDRESSES if not deployment.can_ping(name)])


run_test(check_promise)
