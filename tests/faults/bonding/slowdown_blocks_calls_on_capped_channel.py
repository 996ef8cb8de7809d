#!/usr/bin/python3 -B
"""CAP-4: calls pass a channel with a used-up data cap and `calls_only`, also after that channel was slow for a while.

During a G.711 call, the site's only channel of 20 Mbit/s carries 64 kbit/s for 3 s. The call continues for 60 s, and
two further calls follow on other ports. --control leaves the rate as it is.
"""

import time

from fixture.capped_call import (
    CALL_PORT,
    PACKETS_PER_SECOND,
    TRIGGER_INDEX,
    connect_capped_site,
    record_call,
    require_call_start,
)
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import run_command

SLOWDOWN_END_INDEX = TRIGGER_INDEX + 3 * PACKETS_PER_SECOND
# Each call's last 20 s are judged.
JUDGED_COUNT = 20 * PACKETS_PER_SECOND


def set_line_rate(site, kbps):
    channel = site.channels[0]
    for device, namespace in ((channel.peer, None), (channel.name, site.namespace)):
        run_command(f"tc qdisc replace dev {device} root tbf rate {kbps}kbit burst 1600 limit 64000", namespace)


def count_last_packets(arrivals, packet_count):
    return [sum(index >= packet_count - JUDGED_COUNT for index in indexes) for indexes in arrivals]


def check_promise():
    site = connect_capped_site()
    set_line_rate(site, 20_000)
    actions = {
        TRIGGER_INDEX: lambda: set_line_rate(site, 20_000 if IS_CONTROL else 64),
        SLOWDOWN_END_INDEX: lambda: set_line_rate(site, 20_000),
    }
    packet_count = SLOWDOWN_END_INDEX + 60 * PACKETS_PER_SECOND
    arrivals = record_call(site, CALL_PORT, packet_count, actions=actions)
    require_call_start(arrivals)
    counts = [count_last_packets(arrivals, packet_count)]
    for port in (CALL_PORT + 2, CALL_PORT + 4):
        time.sleep(10)
        arrivals = record_call(site, port, 25 * PACKETS_PER_SECOND)
        print(f"call on port {port}: {list(map(len, arrivals))} of {25 * PACKETS_PER_SECOND} packets")
        counts.append(count_last_packets(arrivals, 25 * PACKETS_PER_SECOND))
    channel = site.get_bundle()["channels"][0]
    print({key: channel[key] for key in ("state", "policy", "rtt_ms", "rate_mbps", "up_rate_mbps")})
    return min(map(min, counts)) >= 0.98 * JUDGED_COUNT, format_result(
        f"the last {JUDGED_COUNT} packets of each of three calls, up and down", counts
    )


run_test(check_promise)
