#!/usr/bin/python3 -B
"""INSTALL-4: an import that changes nothing succeeds, and only a connected site needs a confirmation.

Every server and gateway has stopped, and the ledger is restored with --stopped for each host. Before they start, the
operator imports the subscriber records, as docs/ledger.md advises. With --control the members keep their disks.
"""

import shutil
import signal

from fixture.routed_group import CORE_NAMES, Deployment
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import wait_until


def check_promise():
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    deployment.add_site("site-0")
    deployment.run_ctl(f"ledger backup {WORK_DIRECTORY}/backup")
    (WORK_DIRECTORY / "subscribers.csv").write_text(deployment.run_ctl("subscriber export"))
    for service in "ledger", "server", "gateway":
        for host in CORE_NAMES:
            deployment.stop_service(host, service, signal.SIGKILL)
    for host in CORE_NAMES:
        if not IS_CONTROL:
            shutil.rmtree(WORK_DIRECTORY / f"{host}.ledger.state")
        deployment.start_service(host, "ledger")
    if not IS_CONTROL:
        stopped_options = " ".join(f"--stopped 10.0.0.{host[-1]}" for host in CORE_NAMES)
        print(deployment.run_ctl(f"ledger restore {WORK_DIRECTORY}/backup {stopped_options}"))
    wait_until("the ledger has a quorum", lambda: deployment.try_ctl("subscriber list").returncode == 0)
    result = deployment.try_ctl(f"subscriber import {WORK_DIRECTORY}/subscribers.csv")
    print(result.stdout, result.stderr)
    return compare_values({"exit status of import": 0}, {"exit status of import": result.returncode})


run_test(check_promise)
