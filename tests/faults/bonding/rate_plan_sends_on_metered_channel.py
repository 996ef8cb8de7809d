#!/usr/bin/python3 -B
"""AGENT-3: a metered channel is used only when the others are full, also at the limit of a rate plan.

A site has a plan of 8 Mbit/s, a normal channel of 12 Mbit/s with 10 ms of delay, and a metered one with 100 ms. It is
offered 10 Mbit/s in each direction in turn, so the normal channel is never full. --control sets no rate plan.
"""

import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.server_group import Group
from fixture.system import run_command, wait_until


def check_metered_share():
    group = Group()
    group.add_servers(1)
    site = group.create_site((10, 100), "" if IS_CONTROL else "--down-mbps 8 --up-mbps 8")
    site.set_last_channel_policy("metered")
    for channel in site.channels:
        for device, namespace in ((channel.peer, None), (channel.name, site.namespace)):
            run_command(f"tc qdisc add dev {device} root tbf rate 12mbit burst 16000 latency 60ms", namespace)
    site.start_process()
    wait_until("the site has service", site.has_service)
    time.sleep(2)
    percents = {
        direction: site.measure_last_channel_percent(direction, packets_per_second=1250, duration_s=8)
        for direction in ("down", "up")
    }
    return max(percents.values()) < 5, format_result("under 5% of the bytes on the metered channel", percents)


run_test(check_metered_share)
