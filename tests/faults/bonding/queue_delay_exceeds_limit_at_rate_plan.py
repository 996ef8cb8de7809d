#!/usr/bin/python3 -B
"""ORDER-15: no packet waits in a queue for over 3 s while the channels work.

A site with a plan of 0.25 Mbit/s and channels without delay carries 16 flows of 0.1 Mbit/s, in each direction in turn.
--control has a plan of 5 Mbit/s.
"""

import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.server_group import Group, Stream, finish_streams

MAX_DELAY_MS = 3300


def measure_max_delay_ms(site, direction):
    streams = [Stream(site, direction, packets_per_second=8, packet_size=1500) for _ in range(16)]
    time.sleep(10)
    return max(result["max_delay_ms"] for result in finish_streams(streams, settle_s=6))


def check_queue_delay():
    group = Group()
    group.add_servers(1)
    rate_mbps = 5 if IS_CONTROL else 0.25
    (site,) = group.connect_sites(1, options=f"--down-mbps {rate_mbps} --up-mbps {rate_mbps}")
    time.sleep(2)
    delays_ms = {direction: measure_max_delay_ms(site, direction) for direction in ("down", "up")}
    return max(delays_ms.values()) <= MAX_DELAY_MS, format_result(f"delays of at most {MAX_DELAY_MS} ms", delays_ms)


run_test(check_queue_delay)
