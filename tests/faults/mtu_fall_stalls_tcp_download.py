#!/usr/bin/python3 -B
"""ORDER-15 and ORDER-16: a channel whose MTU falls without ICMP carries packets of 1,500 bytes without a stall.

A site blocks UDP, and its one-way delay is 120 ms. After 15 s of service its path starts to drop packets above 1,200
bytes. It then downloads large packets while it sends small ones. With --control the path MTU stays.
"""

import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.server_group import Group, Stream, finish_streams
from fixture.system import run_command, wait_until

MAX_DELAY_MS = 3000


def check_delay():
    group = Group()
    group.add_servers(2)
    run_command("nft add rule ip core ingress ip daddr 192.0.2.1 udp dport 4700 drop")
    site = group.create_site((120,))
    site.start_process()
    wait_until("the site has service", lambda: site.has_service(1.5), 30)
    time.sleep(15)
    if not IS_CONTROL:
        site.channels[0].state[2] = 1200
    streams = [Stream(site, *flow) for flow in (("down", 20, 1500), ("up", 50, 100))]
    time.sleep(20)
    results = finish_streams(streams)
    print(*results, sep="\n")
    missing_count = sum(result["missing"] for result in results)
    delay_ms = max(result["max_delay_ms"] for result in results)
    return missing_count == 0 and delay_ms <= MAX_DELAY_MS, format_result(
        f"0 missing packets and a delay of at most {MAX_DELAY_MS} ms", f"{missing_count} and {delay_ms} ms"
    )


run_test(check_delay)
