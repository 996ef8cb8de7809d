#!/usr/bin/python3 -B
"""SPEED-1: `speed-test` measures a working channel, whose path MTU may be as low as 576 (ORDER-16).

An idle site has one channel of 10 and 2 Mbit/s with a path MTU of 1,100. --control has one of 1,200.
"""

import time

from fixture.runner import IS_CONTROL, Expected, format_result, run_test
from fixture.server_group import Stream, finish_streams
from fixture.system import SetupError
from fixture.shaped_site import connect_shaped_site

DOWN_MBPS, UP_MBPS = 10, 2


def check_promise():
    site = connect_shaped_site(DOWN_MBPS, UP_MBPS, queue_ms=100, path_mtu=1200 if IS_CONTROL else 1100)
    row = site.group.run_ctl(f"speed-test {site.name}")["channels"][0]
    print(row)
    streams = [Stream(site, "down", 400, 1500), Stream(site, "up", 80, 1500)]
    time.sleep(8)
    results = finish_streams(streams)
    print("afterwards, packets of 1,500 bytes at half of the line's rate:", *results, sep="\n")
    if any(result["missing"] > result["sent"] / 10 for result in results):
        raise SetupError("the channel does not carry half of its rate")
    return row["down_mbps"] > 0.8 * DOWN_MBPS and row["up_mbps"] > 0.8 * UP_MBPS, format_result(
        f"about {DOWN_MBPS} and {UP_MBPS} Mbit/s",
        f"{row['down_mbps']} and {row['up_mbps']}, with is_lower_bound={row['is_lower_bound']}",
    )


run_test(check_promise, Expected.FAILURE)
