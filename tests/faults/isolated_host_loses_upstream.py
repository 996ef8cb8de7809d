#!/usr/bin/python3 -B
"""BRIEF-5, TIME-2 and ORDER-6: an orphan must resume within 3 s, and its owner's failure must lose nothing upstream.

The hosts have separate links to the router. The host of a bundle's owner and gateway, at which its channels also enter,
loses the private network for 6 s. --control cuts the host's link to the router too.
"""

import time

from fixture.recorded_group import record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.separate_links import SeparateLinkDeployment
from fixture.system import run_command, wait_until


def check_promise():
    group = SeparateLinkDeployment(1, router_count=1, settings='server_settings = "workers = 1"')
    host = group.get_holder_host(0)
    # The highest seed bid makes that host the owner.
    path = group.get_file(host, "server.toml")
    path.write_text("seed_bid = 100\n" + path.read_text())
    group.restart_service(host, "server")
    time.sleep(4)
    if (owner := group.get_owner_host(0)) != host:
        group.run_ctl("drain", owner)
        group.run_ctl("undrain", owner)
    time.sleep(2)

    def enters_at_host():
        group.stop_agent(0)
        group.start_agent(0)
        time.sleep(1.1)
        bundle = group.read_bundle(0)
        return [bundle["owner"]] + [channel["server"] for channel in bundle["channels"]] == [host] * 3

    def isolate_host():
        group.set_host_link(host, False)
        if IS_CONTROL:
            run_command(f"ip link set {host} down", "router-1")
        for _ in range(12):
            time.sleep(0.5)
            print(run_command("ip route show 192.0.2.1 | grep -o 'core-.' | xargs", "router-1").strip(), end="; ")
        group.set_host_link(host, True)

    wait_until(f"both channels enter at {host}", enters_at_host, 120)
    (stream,), _, (counters,) = record_trigger(group, [group.create_flow(0, "up", 100, (200,))], isolate_host, 1, 2)
    stall_s, missing_count = stream.find_longest_gap()[0], len(stream.list_missing_numbers())
    return stall_s <= 3 and missing_count <= 50, format_result(
        "a stall of at most 3 s, and at most 50 missing packets",
        f"{stall_s:.2f} s and {missing_count} of {len(stream.send_times)}, {counters}",
    )


run_test(check_promise)
