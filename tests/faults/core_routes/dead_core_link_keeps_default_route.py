#!/usr/bin/python3 -B
"""A router leaves its core link as soon as BFD has ended its session there, also after `init` has run again.

The group is that of docs/zones.md. The core link of each zone in turn drops every frame and keeps its carrier.
--control has no fault.
"""

import time

from fixture.routed_group import Deployment, Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import run_command, wait_until
from fixture.zoned_group import ZONE_NUMBERS, ZonedDeployment

SITE_COUNT = 4
MAX_STALL_S = 3
FAULT_S = 5


class ReinitializedDeployment(ZonedDeployment):
    def write_configuration(self):
        super().write_configuration()
        Deployment.write_configuration(self)


def uses_core_link(zone):
    """Returns whether the zone's router and the core exchange packets on their own link, in both families."""
    routes = run_command("ip route get 203.0.113.9; ip route get 2001:db8:ffff::9", f"router-{zone}")
    device = f"dev net{ZONE_NUMBERS[zone]}"
    return routes.count("dev eth1") == 2 and all(
        device in run_command(f"ip -{version} route show {address}", "internet")
        for version, address in ((4, "192.0.2.1"), (6, "2001:db8::1"))
    )


def check_promise() -> tuple[bool, str]:
    group = ReinitializedDeployment()
    group.start_group("100.64.0.0/16 --ipv6 2001:db8:100::/48 --shards 8")
    group.wait_for_placement(gateway_count=4, stable_s=2)
    streams = []
    for name in (f"site-{index}" for index in range(SITE_COUNT)):
        streams += [stream for item in group.add_site(name) for stream in open_stream_pair(name, item, packet_rate=50)]
    traffic = Traffic(streams)
    for zone in ZONE_NUMBERS:
        wait_until("both core links are in use", lambda: all(map(uses_core_link, ZONE_NUMBERS)), interval_s=0.5)
        time.sleep(1)
        group.drop_packets(zone, () if IS_CONTROL else ("eth1",))
        time.sleep(FAULT_S)
        group.drop_packets(zone, ())
    traffic.stop_traffic(0.5)
    stalls = [round(stream.get_longest_stall(), 1) for stream in streams]
    return max(stalls) <= MAX_STALL_S, format_result(f"stalls of at most {MAX_STALL_S} s", stalls)


run_test(check_promise)
