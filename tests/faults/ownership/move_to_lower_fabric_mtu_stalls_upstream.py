#!/usr/bin/python3 -B
"""MAINT-1: SIGTERM of a server must delay a packet by at most 200 ms more than the fastest channel's round trip.

A rolling restart lowers fabric_mtu from 1500 to 1400. The network still carries 1,500 bytes. The bundles move from a
server with the old value to one with the new value. --control keeps 1500.
"""

import signal
import time

from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import Group, Stream, finish_streams

ONE_WAY_DELAYS_MS = [(150, 160), (310, 320)]


def check_promise():
    group = Group()
    first, second, _ = group.add_servers(3)
    second.write_config(fabric_mtu=1500 if IS_CONTROL else 1400, seed_bid=100)
    second.stop_process(signal.SIGTERM)
    second.start_process()
    first.reload_config(seed_bid=200)
    group.wait_for_servers([second])
    sites = [group.connect_sites(1, delays_ms)[0] for delays_ms in ONE_WAY_DELAYS_MS]
    streams = [Stream(site, "up", 200, 1500) for site in sites]
    time.sleep(10)
    signal_time = time.monotonic()
    first.stop_process(signal.SIGTERM)
    time.sleep(5)
    finish_streams(streams)
    added_delays_ms = [
        round(1000 * max(at - stream.sent[number] for number, at in stream.received if at > signal_time)) - delays_ms[0]
        for stream, delays_ms in zip(streams, ONE_WAY_DELAYS_MS)
    ]
    limits_ms = [2 * delays_ms[0] + 200 for delays_ms in ONE_WAY_DELAYS_MS]
    return all(delay_ms <= limit_ms for delay_ms, limit_ms in zip(added_delays_ms, limits_ms)), (
        f"expected added upstream delays of at most {limits_ms} ms; got {added_delays_ms} ms"
    )


run_test(check_promise)
