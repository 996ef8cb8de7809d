#!/usr/bin/python3 -B
"""ORDER-6, MAINT-1, BRIEF-3: a drain and an owner's failure must lose no upstream packet.

Three sites with --up-mbps 2 send a constant 1.8 Mbit/s, which is below the plan. Their owner is drained, and then
their next owner crashes. --control leaves out the rate plan.
"""

import time

from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group, Stream, finish_streams
from fixture.system import SetupError

ONE_WAY_DELAYS_MS = [(40, 60), (150, 160), (310, 320)]
PACKETS_PER_SECOND = 225


def measure_loss(sites, description, apply_event):
    """Returns each site's missing upstream packets."""
    streams = [Stream(site, "up", PACKETS_PER_SECOND) for site in sites]
    time.sleep(8)
    before = [site.get_bundle()["up"] for site in sites]
    apply_event()
    time.sleep(4)
    results = finish_streams(streams, 5)
    for site, delays_ms, result, previous in zip(sites, ONE_WAY_DELAYS_MS, results, before):
        counts = site.get_bundle()["up"]
        reasons = {
            reason: count - previous["lost_packets_by_reason"][reason]
            for reason, count in counts["lost_packets_by_reason"].items()
            if count != previous["lost_packets_by_reason"][reason]
        }
        print(
            f"{description}, one-way delays {delays_ms} ms: {result['missing']} of {result['sent']} missing, "
            f"counted as {reasons}, queue drops {counts['queue_dropped_packets'] - previous['queue_dropped_packets']}"
        )
    return [result["missing"] for result in results]


def check_promise():
    group = Group()
    first, second, _ = group.add_servers(3)
    first.reload_config(seed_bid=300)
    second.reload_config(seed_bid=200)
    time.sleep(1)
    sites = [
        group.connect_sites(1, delays_ms, "" if IS_CONTROL else "--up-mbps 2")[0] for delays_ms in ONE_WAY_DELAYS_MS
    ]
    if any(measure_loss(sites, "no event", lambda: None)):
        raise SetupError("expected no loss without an event")
    drain_counts = measure_loss(sites, "drain", lambda: group.run_ctl(f"drain {first.name}"))
    group.run_ctl(f"undrain {first.name}")
    if group.get_bundle_counts()[second.name] != len(sites):
        raise SetupError(f"expected every bundle at {second.name}, got {group.get_bundle_counts()}")
    crash_counts = measure_loss(sites, "owner crash", second.stop_process)
    return not any(drain_counts + crash_counts), (
        f"expected 0 missing upstream packets; got {drain_counts} at the drain and {crash_counts} at the owner's crash"
    )


run_test(check_promise)
