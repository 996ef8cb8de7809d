#!/usr/bin/python3 -B
"""GATEWAY-2 and MON-1: downstream IPv6 must work again after a restart of the holder's link to the router.

Each host has a separate link with an IPv4 and an IPv6 prefix, and with the kernel's default of duplicate address
detection. The holder's link is down for 1 s. Its link-local address is then tentative when BIRD starts the session.
The flows start when the shard is back at that holder. --control leaves the link up.
"""

import time

from fixture.recorded_group import Recorder
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.separate_links import SeparateLinkDeployment
from fixture.system import run_command, wait_until


def check_promise():
    group = SeparateLinkDeployment(1, router_count=1)
    flows = [group.create_flow(0, "down", 100, (200,), is_ipv6) for is_ipv6 in (False, True)]
    host = group.get_holder_host(0)
    run_command("sysctl -q net.ipv6.conf.eth1.accept_dad=1 net.ipv6.conf.eth1.keep_addr_on_down=1", host)
    group.load_kernel_settings(host)
    if not IS_CONTROL:
        run_command("ip link set eth1 down; sleep 1; ip link set eth1 up", host)
    group.wait_for_standbys()
    wait_until(f"{host} is the holder", lambda: group.get_holder_host(0) == host, 30)
    wait_until("no address is tentative", lambda: not run_command("ip -6 address show tentative", host).strip())
    recorder = Recorder(flows)
    time.sleep(4)
    streams = recorder.finish_recording(1)
    stalls_s = [round(stream.find_longest_gap()[0], 2) for stream in streams]
    status = group.try_ctl("status", is_json=False)
    print(status.stdout, run_command(f"birdc -s /run/{host}.bird show protocols all | grep 'Next hop'"), sep="")
    return max(stalls_s) <= 1, format_result(
        "stalls of at most 1 s", f"{stalls_s} s (IPv4, IPv6), and exit status {status.returncode} of `status`"
    )


run_test(check_promise)
