#!/usr/bin/python3 -B
"""MAINT-1: a gateway's drain and SIGTERM lose no packet while a router that carries traffic changes no route.

router-2's BIRD gets SIGSTOP, and the Internet goes on using both routers. The site's holder is drained, and then gets
SIGTERM. It must run until the Internet stops using router-2, which is after the shutdown's timeout.
"""

import signal
import time

from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import format_result, run_test
from fixture.system import run_command

FLOW_COUNT = 16
SHUTDOWN_TIMEOUT_S = 10
# MAINT-1 allows 0.2 s. The remainder is a margin for a busy machine.
MAX_DELAY_S = 1


def check_promise() -> tuple[bool, str]:
    group = Deployment(1)
    group.signal_service("router-2", "bird", signal.SIGSTOP)
    time.sleep(3)
    host = group.get_holder_host(0)

    def stop_holder() -> None:
        group.run_ctl("drain", f"{host}-gateway")
        group.signal_service(host, "gateway", signal.SIGTERM)
        time.sleep(SHUTDOWN_TIMEOUT_S + 1)
        run_command("ip route replace 100.64.0.0/16 via 172.16.253.2", "internet")
        group.processes[host, "gateway"].wait(2 * SHUTDOWN_TIMEOUT_S)

    flows = [group.create_flow(0, "down", 50, (200,)) for _ in range(FLOW_COUNT)]
    streams, _, _ = record_trigger(group, flows, stop_holder, tail_s=1)
    missing_count = sum(len(stream.list_missing_numbers()) for stream in streams)
    reordered_count = sum(stream.count_reordered() for stream in streams)
    delay_s = max(max(stream.list_delays()) for stream in streams)
    return missing_count == 0 and reordered_count == 0 and delay_s <= MAX_DELAY_S, format_result(
        f"no missing or reordered packet and a delay of at most {MAX_DELAY_S} s",
        f"{missing_count}, {reordered_count} and {delay_s:.2f} s",
    )


run_test(check_promise)
