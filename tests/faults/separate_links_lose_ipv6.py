#!/usr/bin/python3 -B
"""ORDER-3 and MON-1: a group with the separate links of docs/routing.md must deliver IPv6, or report that it cannot.

The hosts and the router have the addresses of that section: IPv4 and IPv6 on the private network, and IPv4 on the
links. There is no fault. --control also gives each link an IPv6 prefix, which no document asks for.
"""

import time

from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import run_command


class SeparateLinkDeployment(Deployment):
    private_prefix = "10.0.0.0/15"

    def format_links(self, host_index):
        return f', links = [{{ address = "10.1.{host_index}.1", router_address = "10.1.{host_index}.0" }}]'

    def create_network(self, site_count):
        super().create_network(site_count)
        for index, host in enumerate(self.hosts):
            run_command(
                f"ip link add {host} up type veth peer eth1 netns {host}; ip address add 10.1.{index}.0/31 dev {host}",
                "router-1",
            )
            run_command(f"ip link set eth1 up; ip address add 10.1.{index}.1/31 dev eth1", host)
            if IS_CONTROL:
                run_command(f"ip address add fd01:{index}::2/64 dev {host}", "router-1")
                run_command(f"ip address add fd01:{index}::1/64 dev eth1", host)


def check_promise():
    group = SeparateLinkDeployment(1, router_count=1)
    flows = [group.create_flow(0, "down", 100, (200,), is_ipv6) for is_ipv6 in (False, True)]
    time.sleep(2)
    streams, _, _ = record_trigger(group, flows, lambda: None, 1, 1)
    missing_counts = [len(stream.list_missing_numbers()) for stream in streams]
    status = group.try_ctl("status", is_json=False)
    print(status.stdout, run_command("ip -6 route show root 2001:db8:100::/40 | sed -n 1,3p", "router-1"), sep="")
    return not any(missing_counts) or status.returncode != 0, format_result(
        "no missing packet, or a failure of `status`",
        f"{missing_counts} of {len(streams[0].send_times)} missing (IPv4, IPv6), exit status {status.returncode}",
    )


run_test(check_promise)
