#!/usr/bin/python3 -B
"""MON-9: a channel's Prometheus counters fall only with a new owner or gateway.

The agent restarts, while the only server and the gateway keep running. --control does not restart it.
"""

from fixture.channel_counters import read_channel_counters, restart_after_scrape
from fixture.runner import compare_values, run_test


def check_channel_counters():
    fixture, before = restart_after_scrape("agent")
    after = read_channel_counters(fixture)
    decreases = {series: (value, after[series]) for series, value in before.items() if after[series] < value}
    return compare_values({}, decreases)


run_test(check_channel_counters)
