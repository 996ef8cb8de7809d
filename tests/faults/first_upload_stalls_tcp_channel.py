#!/usr/bin/python3 -B
"""ORDER-15 and ORDER-16: a channel with a small MTU and without ICMP carries packets of 1,500 bytes without a stall.

Two sites block UDP, and their paths drop packets above 1,200 bytes. Their one-way delays are 50 and 300 ms. After 15 s
of service, each starts to upload large packets while it receives small ones. --control uses a path MTU of 1,280.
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
    sites = [group.create_site((delay_ms,)) for delay_ms in (50, 300)]
    for site in sites:
        site.channels[0].state[2] = 1280 if IS_CONTROL else 1200
        site.start_process()
    for site in sites:
        wait_until("the site has service", lambda: site.has_service(1.5), 30)
    time.sleep(15)
    streams = [Stream(site, *flow) for site in sites for flow in (("up", 20, 1500), ("down", 50, 100))]
    time.sleep(20)
    results = finish_streams(streams)
    print(*results, sep="\n")
    missing_count = sum(result["missing"] for result in results)
    delay_ms = max(result["max_delay_ms"] for result in results)
    return missing_count == 0 and delay_ms <= MAX_DELAY_MS, format_result(
        f"0 missing packets and a delay of at most {MAX_DELAY_MS} ms", f"{missing_count} and {delay_ms} ms"
    )


run_test(check_delay)
