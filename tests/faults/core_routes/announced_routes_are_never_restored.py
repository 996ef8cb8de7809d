#!/usr/bin/python3 -B
"""A server that is not drained and whose workers make progress must announce the published address (docs/routing.md).

Each server's `announce_device` is set down and up again, which removes its routes. --control only sets it up.
"""

import time

from fixture.routed_group import Deployment
from fixture.runner import IS_CONTROL, run_test
from fixture.system import run_command

RECOVERY_TIME_S = 15


def check_promise():
    group = Deployment()
    group.start_group()
    group.wait_for_placement()
    group.add_site("site")
    for host in group.core_names:
        run_command(f"ip link set sbserver0 {'up' if IS_CONTROL else 'down'}; ip link set sbserver0 up", host)
    time.sleep(RECOVERY_TIME_S)
    routed_hosts = [host for host in group.core_names if "192.0.2.1" in run_command("ip route show table 147", host)]
    has_service = group.can_ping("site")
    status = group.try_ctl("status")
    print(f"status exited with {status.returncode}:\n{status.stdout}{status.stderr}")
    return (
        routed_hosts == group.core_names and has_service,
        f"expected every server's route and service after {RECOVERY_TIME_S} s; got {routed_hosts=} {has_service=}",
    )


run_test(check_promise)
