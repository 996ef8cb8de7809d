#!/usr/bin/python3 -B
"""GATEWAY-12: a holder without a link-local address must announce an address of its link as the IPv6 next hop.

Its gateway starts beside a second global address, outside the router's prefix. That address then moves to `lo`, so that
the link has only the address that the router reaches. --control deletes the second address instead.
"""

import time

from fixture.missing_link_local import restart_holder_service
from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import run_command

ADDRESS = "2001:db8:9999::5"


def check_promise():
    group = Deployment(1, router_count=1)
    flows = [group.create_flow(0, "down", 100, (200,), is_ipv6) for is_ipv6 in (False, True)]
    host = group.get_holder_host(0)
    run_command("ip link set eth0 addrgenmode none; ip -6 address flush dev eth0 scope link", host)
    group.load_kernel_settings(host)
    restart_holder_service(group, host, "bird")
    run_command(f"ip address add {ADDRESS}/64 dev eth0", host)
    restart_holder_service(group, host, "gateway")
    if not IS_CONTROL:
        run_command(f"ip address add {ADDRESS}/128 dev lo", host)
    run_command(f"ip address delete {ADDRESS}/64 dev eth0", host)
    time.sleep(2)
    streams, _, _ = record_trigger(group, flows, lambda: None, 1, 2)
    missing_counts = [len(stream.list_missing_numbers()) for stream in streams]
    return not any(missing_counts), format_result(
        "no missing packet", f"{missing_counts} of {len(streams[0].send_times)} missing (IPv4, IPv6)"
    )


run_test(check_promise)
