#!/usr/bin/python3 -B
"""ORDER-15 and ORDER-16: a channel with a small MTU and without ICMP carries packets of 1,500 bytes without a stall.

Two sites block UDP, and their paths drop packets above 1,200 bytes. Their one-way delays are 50 and 300 ms. After 15 s
of service, each starts to upload large packets while it receives small ones. --control uses a path MTU of 1,280.
"""

import time

from fixture.runner import IS_CONTROL, run_test
from fixture.system import wait_until
from fixture.tcp_channel import check_stream_delays, create_group_without_udp


def check_delay():
    group = create_group_without_udp()
    sites = [group.create_site((delay_ms,)) for delay_ms in (50, 300)]
    for site in sites:
        site.channels[0].state[2] = 1280 if IS_CONTROL else 1200
        site.start_process()
    for site in sites:
        wait_until("the site has service", lambda: site.has_service(1.5), 30)
    time.sleep(15)
    return check_stream_delays(sites, large_direction="up")


run_test(check_delay)
