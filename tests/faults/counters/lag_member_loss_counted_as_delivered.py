#!/usr/bin/python3 -B
"""A silent member of a link aggregate toward a router must not make lost upstream packets count as delivered.

The routers drop the holder's packets whose hash of addresses and ports selects one of two members. `status` must name
them, and every flow must work again. With --addresses the hash has no ports. --control drops nothing.
"""

import sys
import time

from fixture.routed_group import Stream, Traffic
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.small_group import SmallDeployment
from fixture.system import run_command

FLOW_COUNT = 16
PACKET_RATE = 20
HASH_INPUT = "ip saddr . ip daddr" + ("" if "--addresses" in sys.argv else " . th sport . th dport")
# The limit of docs/guarantees.md for two members. Each flow that is dead loses packets for that long.
MAX_DETECTION_TIME_S = 1.5


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment()
    group.start_small_group()
    group.wait_for_placement()
    address, _ = group.add_site("farm")
    mac_address = run_command("cat /sys/class/net/eth0/address", group.get_holder("farm")).strip()
    time.sleep(2)
    before = group.query_ctl("show bundle farm")["up"]
    destinations = [f"198.51.100.{100 + index}" for index in range(FLOW_COUNT)]
    run_command("; ".join(f"ip address add {destination} dev lo" for destination in destinations), "internet")
    streams = [Stream("farm", address, "internet", destination, PACKET_RATE) for destination in destinations]
    traffic = Traffic(streams)
    time.sleep(1)
    for router in group.router_names:
        run_command(
            "nft 'table netdev lag { chain input { type filter hook ingress device eth0 priority 0; "
            f"ether saddr {mac_address} ip saddr 100.64.0.0/16 jhash {HASH_INPUT} mod 2 "
            f"seed 1 1 {'accept' if IS_CONTROL else 'drop'}; }}; }}'",
            router,
        )
    time.sleep(8)
    problems = group.list_problems("core_path")
    traffic.stop_traffic(3)
    bundle = group.query_ctl("show bundle farm")
    loss_duration_s = max(len(stream.list_missing_numbers()) for stream in streams) / PACKET_RATE
    lost_count = sum(len(stream.list_missing_numbers()) for stream in streams)
    excess_count = bundle["up"]["delivered_packets"] - before["delivered_packets"]
    excess_count -= sum(len(stream.arrivals) for stream in streams)
    print(f"outages={bundle['gateway_outages']}")
    is_reported = any("drops some IPv4 flows" in message for message in problems) and bool(bundle["gateway_outages"])
    holds = loss_duration_s <= MAX_DETECTION_TIME_S and excess_count <= lost_count and is_reported != IS_CONTROL
    return holds, format_result(
        f"at most {MAX_DETECTION_TIME_S} s of loss in any flow, an outage and a problem",
        f"{loss_duration_s=} {lost_count=} {excess_count=} {problems=}",
    )


run_test(check_promise)
