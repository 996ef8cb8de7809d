#!/usr/bin/python3 -B
"""ORDER-16 and AGENT-7: the inner MTU must be 1,500 on channels with an MTU down to 576 and without ICMP.

The site's uplinks block UDP, and their paths drop packets above 1,200 bytes. --control uses a path MTU of 1,280.
"""

import time

from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.server_group import Stream, finish_streams
from fixture.system import wait_until
from fixture.tcp_channel import create_group_without_udp


def check_promise():
    group = create_group_without_udp()
    site = group.create_site((10, 20))
    for channel in site.channels:
        channel.state[2] = 1280 if IS_CONTROL else 1200
    site.start_process()
    wait_until("the site has service", lambda: site.has_service(1), 20)
    streams = [Stream(site, direction, 20, size) for size in (1500, 100) for direction in ("up", "down")]
    time.sleep(10)
    results = finish_streams(streams)
    print(*results, sep="\n")
    return compare_values([0] * len(streams), [result["missing"] for result in results])


run_test(check_promise)
