#!/usr/bin/python3 -B
"""MON-9, MON-10: a channel's Prometheus counters rise by its traffic, also after a restart of the agent.

After a scrape the agent restarts. Before the next scrape, the site receives more datagrams than in its first term.
--control does not restart the agent.
"""

from fixture.channel_counters import create_connected_site, read_channel_counters
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import count_lan_paths


def read_datagram_count(fixture):
    return sum(value for series, value in read_channel_counters(fixture).items() if "down_datagrams" in series)


def check_counter_increase():
    fixture = create_connected_site()
    count_lan_paths(200, interval_s=0.01)
    initial_count = read_datagram_count(fixture)
    if not IS_CONTROL:
        fixture.stop_process("agent")
        fixture.start_agent()
        fixture.wait_for_service()
    # Each request follows the previous reply, so each reply needs its own datagram.
    reply_count = count_lan_paths(250, interval_s=0.01)["bundle"]
    increase = read_datagram_count(fixture) - initial_count
    return increase >= reply_count, format_result(f"at least {reply_count} more datagrams", increase)


run_test(check_counter_increase)
