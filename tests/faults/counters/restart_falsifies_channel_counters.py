#!/usr/bin/python3 -B
"""MON-9, MON-10: a channel's Prometheus counters rise by its traffic, and fall only with a new owner or gateway.

After a scrape the agent restarts, or the gateway, which starts a new term in the same epoch. The only server keeps
running. In the check of the increase, the site then receives more datagrams than in its first term. --control restarts
nothing.
"""

from functools import partial

from fixture.channel_counters import check_increase_after_restart, read_channel_counters, restart_after_scrape
from fixture.runner import compare_values, run_cases


def check_no_decrease(process_name):
    fixture, before = restart_after_scrape(process_name)
    after = read_channel_counters(fixture)
    decreases = {series: (value, after[series]) for series, value in before.items() if after[series] < value}
    return compare_values({}, decreases)


CASES = {
    "agent_restart_hides_channel_traffic": partial(check_increase_after_restart, "agent"),
    "gateway_restart_hides_channel_traffic": partial(check_increase_after_restart, "gateway"),
    "agent_restart_lowers_channel_counters": partial(check_no_decrease, "agent"),
}
run_cases(CASES)
