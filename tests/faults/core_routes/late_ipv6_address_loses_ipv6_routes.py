#!/usr/bin/python3 -B
"""ORDER-8 and MON-1: downstream IPv6 must work on a host that gets its IPv6 address after its IPv4 address.

The hosts share one network, as in the deployment guide. The holder's host boots with its generated sysctl.conf, and
gets its global IPv6 address just after its BGP session has started. The flows start when the shard is back at that
host. --control adds the address before the services start.
"""

import time

from fixture.recorded_group import Deployment, Recorder
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import run_command, wait_until


def check_promise():
    group = Deployment(1, router_count=1)
    flows = [group.create_flow(0, "down", 100, (200,), is_ipv6) for is_ipv6 in (False, True)]
    host = group.get_holder_host(0)
    address = f"fd00::{host.removeprefix('core-')}/64 dev eth0"
    group.power_off_hosts(host)
    wait_until(f"{host} is replaced", lambda: "32 of 32 shards served" in group.try_ctl("status", is_json=False).stdout)
    group.load_kernel_settings(host)
    if not IS_CONTROL:
        run_command(f"ip address delete {address}", host)
    group.power_on_hosts(host)
    birdc = f"birdc -s /run/{host}.bird show protocols"
    wait_until("the BGP session has started", lambda: "Established" in run_command(f"{birdc} || true"))
    run_command(f"ip address replace {address}", host)
    group.wait_for_standbys()
    wait_until(f"{host} is the holder", lambda: group.get_holder_host(0) == host, 30)
    recorder = Recorder(flows)
    time.sleep(4)
    stalls_s = [round(stream.find_longest_gap()[0], 2) for stream in recorder.finish_recording(1)]
    status = group.try_ctl("status", is_json=False)
    return max(stalls_s) <= 1, format_result(
        "stalls of at most 1 s", f"{stalls_s} s (IPv4, IPv6), and exit status {status.returncode} of `status`"
    )


run_test(check_promise)
