#!/usr/bin/python3 -B
"""MAINT-1: a gateway's drain must not wait for a router that has failed earlier, also if it is listed by IPv6 address.

`core_port.routers` has the routers' IPv6 addresses. router-2 is powered off, and the site's holder is drained 5 s
later. --control leaves router-2 running.
"""

from fixture.failed_router import check_drain_delay
from fixture.recorded_group import Deployment
from fixture.runner import run_test


class Ipv6RouterGroup(Deployment):
    def start_service(self, host, service):
        if service == "gateway":
            path = self.get_file(host, "gateway.toml")
            path.write_text(path.read_text().replace("10.0.0.253", "fd00::253").replace("10.0.0.254", "fd00::254"))
        super().start_service(host, service)


def check_promise():
    group = Ipv6RouterGroup(1)
    return check_drain_delay(group, lambda: group.power_off_hosts("router-2"))


run_test(check_promise)
