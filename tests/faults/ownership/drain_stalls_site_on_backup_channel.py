#!/usr/bin/python3 -B
"""MAINT-1: SIGTERM of a server loses no packet, and adds at most 200 ms and the fastest channel's round trip.

Two sites have a geostationary channel that has dropped all packets for 15 s, and use a backup or a metered channel with
a round trip of 60 ms. The second uses 80% of its rate plan. Their owner gets SIGTERM. With --control, the working
channels are normal ones.
"""

import signal
import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.server_group import Group, Stream, finish_streams
from fixture.system import wait_until

ONE_WAY_DELAY_MS = 30
MAX_ADDED_DELAY_MS = 200 + 2 * ONE_WAY_DELAY_MS
OPTIONS_BY_POLICY = {"backup": "", "metered": "--down-mbps 2 --up-mbps 2"}


def check_move():
    group = Group()
    owner = group.add_servers(3)[0]
    owner.reload_config(seed_bid=200)
    streams = {}
    for policy, options in OPTIONS_BY_POLICY.items():
        site = group.create_site((300, ONE_WAY_DELAY_MS), options)
        site.set_last_channel_policy("normal" if IS_CONTROL else policy)
        site.start_process()
        wait_until("the site has service", lambda: site.has_service(1))
        streams |= {f"{policy} {direction}": Stream(site, direction, 200) for direction in ("down", "up")}
    time.sleep(4)
    for site in group.sites:
        site.channels[0].set_loss(1)
    time.sleep(15)
    signal_time = time.monotonic()
    owner.stop_process(signal.SIGTERM)
    time.sleep(4)
    finish_streams(streams.values(), settle_s=2)
    added_delays_ms, missing_counts = {}, {}
    for name, stream in streams.items():
        delays_s = [at - stream.sent[number] for number, at in stream.received if stream.sent[number] > signal_time]
        added_delays_ms[name] = round(1000 * max(delays_s)) - ONE_WAY_DELAY_MS
        missing_counts[name] = sum(send_time > signal_time for send_time in stream.sent) - len(delays_s)
    return max(added_delays_ms.values()) <= MAX_ADDED_DELAY_MS and not any(missing_counts.values()), format_result(
        f"at most {MAX_ADDED_DELAY_MS} ms of added delay, and no missing packet",
        f"{added_delays_ms} ms, missing {missing_counts}",
    )


run_test(check_move)
