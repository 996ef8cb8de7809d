#!/usr/bin/python3 -B
"""ORDER-13: a failure of the site's own channels must move nothing.

Both channels of ten sites lose 70% of their packets for 60 s. Every server is healthy.
--control makes them lose all packets for 40 s.
"""

import time

from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group, Stream, finish_streams


def check_promise():
    group = Group()
    group.add_servers(3)
    sites = group.connect_sites(10, (10, 30))
    streams = [Stream(site, direction, 20, 300) for site in sites for direction in ("up", "down")]
    time.sleep(3)
    for loss_fraction, duration_s in ((1, 40) if IS_CONTROL else (0.7, 60), (0, 3)):
        for site in sites:
            for channel in site.channels:
                channel.set_loss(loss_fraction)
        time.sleep(duration_s)
    finish_streams(streams)
    bundles = [site.get_bundle() for site in sites]
    print("epoch reasons:", [[epoch["reason"] for epoch in bundle["epochs"]] for bundle in bundles])
    lost_count = sum(bundle["down"]["lost_packets_by_reason"]["owner_failure"] for bundle in bundles)
    counters = [row["counters"] for row in group.get_server_rows().values()]
    move_count, demotion_count, eviction_count = (
        sum(row[key] for row in counters) for key in ("stall_moves", "own_demotions", "own_evictions")
    )
    return move_count == 0, (
        f"expected 0 stall moves; got {move_count}, with {lost_count} packets lost as owner_failure, "
        f"{demotion_count} demotions and {eviction_count} evictions"
    )


run_test(check_promise)
