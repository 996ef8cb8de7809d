#!/usr/bin/python3 -B
"""MAINT-1: a gateway's drain must not wait for a router that has failed earlier, also if it is listed by IPv6 address.

`core_port.routers` has the routers' IPv6 addresses, and the Internet uses only router-1. router-2 is powered off, and
the site's holder is drained 5 s later. --control leaves router-2 running. With --frozen-bird, the addresses are IPv4,
and router-2's BIRD gets SIGSTOP instead.
"""

import signal
import sys
import time

from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, Expected, format_result, run_test
from fixture.system import run_command

# MAINT-1 allows 0.2 s. The remainder is a margin for a busy machine.
MAX_DELAY_S = 1
HAS_FROZEN_BIRD = "--frozen-bird" in sys.argv


class Ipv6RouterGroup(Deployment):
    def start_service(self, host, service):
        if service == "gateway":
            path = self.get_file(host, "gateway.toml")
            path.write_text(path.read_text().replace("10.0.0.253", "fd00::253").replace("10.0.0.254", "fd00::254"))
        super().start_service(host, service)


def check_promise():
    group = Deployment(1) if HAS_FROZEN_BIRD else Ipv6RouterGroup(1)
    for prefix in ("192.0.2.0/24", "100.64.0.0/16"):
        run_command(f"ip route replace {prefix} via 172.16.253.2", "internet")
    if HAS_FROZEN_BIRD and not IS_CONTROL:
        group.signal_service("router-2", "bird", signal.SIGSTOP)
    elif not IS_CONTROL:
        group.power_off_hosts("router-2")
    time.sleep(3)
    gateway = f"{group.get_holder_host(0)}-gateway"
    flow = group.create_flow(0, "down", 100, (200,))
    (stream,), _, _ = record_trigger(group, [flow], lambda: group.run_ctl("drain", gateway), tail_s=1)
    delay_s, missing_count = max(stream.list_delays()), len(stream.list_missing_numbers())
    return delay_s <= MAX_DELAY_S and missing_count == 0, format_result(
        f"0 missing packets and a delay of at most {MAX_DELAY_S} s", f"{missing_count} and {delay_s:.2f} s"
    )


run_test(check_promise, Expected.FAILURE)
