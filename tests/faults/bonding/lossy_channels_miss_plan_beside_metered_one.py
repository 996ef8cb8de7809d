#!/usr/bin/python3 -B
"""SUB-5: a rate plan holds within 5% over 8 s, also if it needs a metered channel.

A site has a plan of 4 Mbit/s, a normal channel of 2 Mbit/s and a metered one of 20. Both lose 10% of their packets. The
site is offered 5 Mbit/s in each direction. With --control, the second channel is a normal one.
"""

import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.server_group import Group, Stream, finish_streams
from fixture.system import run_command, wait_until

PLAN_PACKETS_PER_SECOND = 500
MEASUREMENT_DURATION_S = 16


def check_plan_rate():
    group = Group()
    group.add_servers(1)
    site = group.create_site((10, 30), "--down-mbps 4 --up-mbps 4")
    site.set_last_channel_policy("normal" if IS_CONTROL else "metered")
    for channel, rate_mbps in zip(site.channels, (2, 20)):
        for device, namespace in ((channel.peer, None), (channel.name, site.namespace)):
            run_command(f"tc qdisc add dev {device} root tbf rate {rate_mbps}mbit burst 4000 latency 60ms", namespace)
    site.start_process()
    wait_until("the site has service", site.has_service)
    time.sleep(1)
    for channel in site.channels:
        channel.set_loss(0.1)
    streams = {direction: Stream(site, direction, 1.25 * PLAN_PACKETS_PER_SECOND) for direction in ("down", "up")}
    time.sleep(6)
    start_time = time.monotonic()
    time.sleep(MEASUREMENT_DURATION_S)
    finish_streams(streams.values(), settle_s=1)
    percents = {}
    for direction, stream in streams.items():
        packet_count = sum(0 <= at - start_time < MEASUREMENT_DURATION_S for _, at in stream.received)
        percents[direction] = round(100 * packet_count / MEASUREMENT_DURATION_S / PLAN_PACKETS_PER_SECOND, 1)
    return min(percents.values()) >= 95, format_result("at least 95% of the plan", percents)


run_test(check_plan_rate)
