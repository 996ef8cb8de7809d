#!/usr/bin/python3 -B
"""BRIEF-3, SUB-5: a site that stays below its rate plan must lose no upstream packet to that plan.

Two sites with --up-mbps 2 send a constant 1.8 Mbit/s for 40 s. Their channels lose 0.5% of their packets. Nothing
fails. --control leaves out the rate plan.
"""

import time

from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group, Stream, finish_streams

ONE_WAY_DELAYS_MS = [(150, 160), (310, 320)]
PACKETS_PER_SECOND = 225
LOSS_FRACTION = 0.005


def check_promise():
    group = Group()
    group.add_servers(3)
    sites = [
        group.connect_sites(1, delays_ms, "" if IS_CONTROL else "--up-mbps 2")[0] for delays_ms in ONE_WAY_DELAYS_MS
    ]
    streams = [Stream(site, "up", PACKETS_PER_SECOND) for site in sites]
    time.sleep(5)
    for site in sites:
        for channel in site.channels:
            channel.set_loss(LOSS_FRACTION)
    time.sleep(40)
    results = finish_streams(streams, 6)
    missing_counts = [result["missing"] for result in results]
    policed_counts = [site.get_bundle()["up"]["lost_packets_by_reason"]["rate_plan"] for site in sites]
    return not any(missing_counts), (
        f"expected 0 missing upstream packets; got {missing_counts} of "
        f"{[result['sent'] for result in results]}, with {policed_counts} counted as rate_plan"
    )


run_test(check_promise)
