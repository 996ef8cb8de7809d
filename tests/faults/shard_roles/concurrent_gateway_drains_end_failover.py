#!/usr/bin/python3 -B
"""MAINT-4, GATEWAY-2: `drain` refuses unless another gateway can take over, also beside concurrent drains.

One `drain` is started for each of three gateways at once. When all have ended, the holder of the site's shard crashes,
unless it is the only gateway that is not drained. With --control, the commands run one after another.
"""

import signal
import time
from concurrent.futures import ThreadPoolExecutor

from fixture.recorded_group import Deployment
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import measure_time_until, try_command


def check_promise() -> tuple[bool, str]:
    group = Deployment(1, settings='server_settings = "workers = 1"')
    with ThreadPoolExecutor(1 if IS_CONTROL else 3) as executor:
        results = list(executor.map(lambda host: group.try_ctl("drain", f"{host}-gateway"), group.hosts))
    print(*(result.stderr for result in results), group.try_ctl("show", "gateways", is_json=False).stdout, sep="")
    ready_count = sum(row["state"] == "ready" for row in group.run_ctl("show", "gateways")["gateways"])
    if ready_count == 0:
        group.signal_service(group.get_holder_host(0), "gateway", signal.SIGKILL)
        time.sleep(0.5)
    stall_s = measure_time_until(
        lambda: try_command(f"ping -c 1 -W 0.3 -I bond0 {group.core['address']}", "site-0").returncode == 0, 20
    )
    return ready_count > 0 and stall_s is not None, format_result(
        "a gateway that is not drained, and traffic",
        f"{ready_count} such gateways, and {'no traffic for 20 s' if stall_s is None else 'traffic'}",
    )


run_test(check_promise)
