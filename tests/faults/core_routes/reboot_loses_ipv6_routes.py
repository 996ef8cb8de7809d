#!/usr/bin/python3 -B
"""ORDER-8 and MON-1: downstream IPv6 must work when a shard returns to a host that has rebooted.

The hosts share one network, as in the deployment guide. The holder's host boots with the kernel's default of duplicate
address detection, so its IPv6 addresses are tentative for the first 1 to 2 s of its services. The flows start when the
shard is back at that host. --control disables the detection.
"""

import time

from fixture.recorded_group import Deployment, Recorder
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import run_command, wait_until


def check_promise():
    group = Deployment(1, router_count=1)
    flows = [group.create_flow(0, "down", 100, (200,), is_ipv6) for is_ipv6 in (False, True)]
    host = group.get_holder_host(0)
    group.power_off_hosts(host)
    wait_until(f"{host} is replaced", lambda: "32 of 32 shards served" in group.try_ctl("status", is_json=False).stdout)
    run_command(
        f"sysctl -q net.ipv6.conf.eth0.accept_dad={int(not IS_CONTROL)} net.ipv6.conf.eth0.keep_addr_on_down=1", host
    )
    group.load_kernel_settings(host)
    run_command("ip link set eth0 down; ip link set eth0 up", host)
    group.power_on_hosts(host)
    group.wait_for_standbys()
    wait_until(f"{host} is the holder", lambda: group.get_holder_host(0) == host, 30)
    wait_until("no address is tentative", lambda: not run_command("ip -6 address show tentative", host).strip())
    recorder = Recorder(flows)
    time.sleep(4)
    stalls_s = [round(stream.find_longest_gap()[0], 2) for stream in recorder.finish_recording(1)]
    status = group.try_ctl("status", is_json=False)
    print(status.stdout, run_command(f"birdc -s /run/{host}.bird show protocols all | grep 'Next hop'"), sep="")
    return max(stalls_s) <= 1, format_result(
        "stalls of at most 1 s", f"{stalls_s} s (IPv4, IPv6), and exit status {status.returncode} of `status`"
    )


run_test(check_promise)
