#!/usr/bin/python3 -B
"""ORDER-8 and MON-1: a host without a link-local address must deliver downstream IPv6, or report that it cannot.

The holder's host has the static IPv4 and IPv6 addresses of the deployment guide and no link-local address, as with
systemd-networkd's LinkLocalAddressing=no. Its BIRD restarts, and the flows start when the shard is back at that host.
--control keeps the link-local address.
"""

import time

from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, Expected, format_result, run_test
from fixture.system import run_command, wait_until


def check_promise():
    group = Deployment(1, router_count=1)
    flows = [group.create_flow(0, "down", 100, (200,), is_ipv6) for is_ipv6 in (False, True)]
    host = group.get_holder_host(0)
    if not IS_CONTROL:
        run_command("ip link set eth0 addrgenmode none; ip -6 address flush dev eth0 scope link", host)
    group.load_kernel_settings(host)
    group.restart_service(host, "bird", delay_s=1)
    group.wait_for_standbys()
    wait_until(f"{host} is the holder", lambda: group.get_holder_host(0) == host, 30)
    time.sleep(1)
    streams, _, counters = record_trigger(group, flows, lambda: None, 1, 2)
    missing_counts = [len(stream.list_missing_numbers()) for stream in streams]
    status = group.try_ctl("status", is_json=False)
    return not any(missing_counts) or status.returncode != 0, format_result(
        "no missing packet, or a failure of `status`",
        f"{missing_counts} of {len(streams[0].send_times)} missing (IPv4, IPv6), {counters[0]}, "
        f"exit status {status.returncode}",
    )


run_test(check_promise, Expected.FAILURE)
