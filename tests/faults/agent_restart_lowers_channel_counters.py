#!/usr/bin/python3 -B
"""MON-9: a channel's Prometheus counters fall only with a new owner or gateway.

The agent restarts, while the only server and the gateway keep running. --control does not restart it.
"""

from fixture.channel_counters import create_connected_site, read_channel_counters
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.site_router import count_lan_paths


def check_channel_counters():
    fixture = create_connected_site()
    count_lan_paths(200, interval_s=0.01)
    before = read_channel_counters(fixture)
    if not IS_CONTROL:
        fixture.stop_process("agent")
        fixture.start_agent()
        fixture.wait_for_service()
    after = read_channel_counters(fixture)
    decreases = {series: (value, after[series]) for series, value in before.items() if after[series] < value}
    return compare_values({}, decreases)


run_test(check_channel_counters)
