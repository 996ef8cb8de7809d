#!/usr/bin/python3 -B
"""No upstream packet is skipped when the faster channel slows to 5% under a backlog.

It runs in virtual time, and has no control.
"""

from fixture.runner import Expected, run_test
from fixture.simulation import simulate_scenario


def check_promise():
    report = simulate_scenario("collapsed_channel_loses_backlog")
    lost_count = report["traffic"]["up"]["lost_packets"] - report["traffic"]["up"]["unconfirmed_packets"]
    return lost_count == 0, f"expected 0 skipped upstream packets; got {lost_count}"


run_test(check_promise, Expected.INTERMITTENT_FAILURE)
