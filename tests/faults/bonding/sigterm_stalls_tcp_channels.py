#!/usr/bin/python3 -B
"""MAINT-1: SIGTERM of a server must delay a packet by at most 200 ms more than the fastest channel's round trip.

The sites' uplinks block UDP, so their terrestrial channels use TCP. Each server in turn gets SIGTERM and starts again.
Only packets that arrive before the server's new start count. --control leaves UDP open.
"""

import signal
import time

from fixture.runner import IS_CONTROL, Expected, run_test
from fixture.server_group import Group, Stream, finish_streams
from fixture.system import run_command

ONE_WAY_DELAYS_MS = [(40, 60), (40, 60), (100, 110), (100, 110)]


def check_promise():
    group = Group()
    servers = group.add_servers(3)
    if not IS_CONTROL:
        run_command("nft add rule ip core ingress ip daddr 192.0.2.1 udp dport 4700 drop")
    sites = [group.connect_sites(1, delays_ms)[0] for delays_ms in ONE_WAY_DELAYS_MS]
    streams = [Stream(site, "up", 100, 500) for site in sites]
    intervals = []
    for server in servers * 2:
        time.sleep(4)
        signal_time = time.monotonic()
        server.stop_process(signal.SIGTERM)
        time.sleep(2)
        intervals.append((signal_time, time.monotonic()))
        server.start_process()
    finish_streams(streams)
    added_delays_ms = [
        round(
            1000
            * max(
                at - stream.sent[number]
                for number, at in stream.received
                if any(start < at < end for start, end in intervals)
            )
        )
        - delays_ms[0]
        for stream, delays_ms in zip(streams, ONE_WAY_DELAYS_MS)
    ]
    limits_ms = [2 * delays_ms[0] + 200 for delays_ms in ONE_WAY_DELAYS_MS]
    return all(delay_ms <= limit_ms for delay_ms, limit_ms in zip(added_delays_ms, limits_ms)), (
        f"expected added upstream delays of at most {limits_ms} ms; got {added_delays_ms} ms"
    )


run_test(check_promise, Expected.FAILURE)
