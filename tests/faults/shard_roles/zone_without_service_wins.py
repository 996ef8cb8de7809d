#!/usr/bin/python3 -B
"""Every site resumes within 3 s when the backbone fails, and one of two points of presence could carry no traffic.

The group is that of docs/zones.md. Both zones keep the ledger, and zone west wins a tie between them. It is drained,
has lost its router's BIRD, or loses its core link together with the backbone. --control leaves west as it is.
"""

import signal
import time
from functools import partial

from fixture.routed_group import Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, format_result, run_cases
from fixture.system import log_message
from fixture.zoned_group import ZONE_HOSTS, ZonedDeployment

SITE_COUNT = 4
MAX_STALL_S = 3
OBSERVATION_S = 7


def check_promise(fault_name):
    group = ZonedDeployment()
    group.start_group("100.64.0.0/16 --ipv6 2001:db8:100::/48 --shards 8")
    group.wait_for_placement(gateway_count=4, stable_s=2)
    addresses = {name: group.add_site(name)[0] for name in (f"site-{index}" for index in range(SITE_COUNT))}
    if fault_name == "router_crash" and not IS_CONTROL:
        group.signal_service("router-west", "bird", signal.SIGKILL)
        time.sleep(3)
    if fault_name == "drain" and not IS_CONTROL:
        for name in (host + suffix for suffix in ("", "-gateway") for host in ZONE_HOSTS["west"]):
            group.run_ctl(f"drain {name}")
    streams = [stream for item in addresses.items() for stream in open_stream_pair(*item, packet_rate=50)]
    traffic = Traffic(streams)
    time.sleep(2)
    log_message("cutting the links")
    group.drop_packets("west", ("eth1", "eth2") if fault_name == "core_link" and not IS_CONTROL else ("eth2",))
    time.sleep(OBSERVATION_S)
    traffic.stop_traffic(0.5)
    stalls = [round(stream.get_longest_stall(), 1) for stream in streams]
    return max(stalls) <= MAX_STALL_S, format_result(f"stalls of at most {MAX_STALL_S} s", stalls)


CASES = {
    "drained_zone_evicts_serving_zone": partial(check_promise, "drain"),
    "zone_without_core_link_stalls_every_site": partial(check_promise, "core_link"),
    "zone_without_routing_daemon_wins": partial(check_promise, "router_crash"),
}
run_cases(CASES)
