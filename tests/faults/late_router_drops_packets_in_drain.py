#!/usr/bin/python3 -B
"""MAINT-1, ORDER-3: a gateway's drain loses and reorders no packet if one router follows 0.6 s after the other.

One site in each of four shards of core-3 receives eight UDP flows through both routers. router-2 receives no BGP
message for the first 0.6 s of the drain of core-3-gateway. --control drains without that.
"""

import threading
import time

from fixture.routed_group import INTERNET_ADDRESS, Deployment, Stream, Traffic
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import run_command

ROUTER_DELAY_S = 0.6


def run_nft(command):
    run_command(f"ip netns exec router-2 nft '{command}'")


def check_promise():
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    streams = []
    for shard_id in deployment.read_placement()["core-3"][0][:4]:
        site = f"site-{shard_id}"
        address = deployment.add_site(site, f"--address 100.64.{8 * shard_id - 1}.200")[0]
        streams += [Stream("internet", INTERNET_ADDRESS, site, address, packet_rate=50) for _ in range(8)]
    traffic = Traffic(streams)
    time.sleep(1)
    run_nft("add table inet late; add chain inet late input { type filter hook input priority 0; }")
    if not IS_CONTROL:
        run_nft("add rule inet late input tcp sport 179 drop; add rule inet late input tcp dport 179 drop")
    threading.Timer(ROUTER_DELAY_S, run_nft, ["delete table inet late"]).start()
    deployment.run_ctl("drain core-3-gateway")
    time.sleep(3)
    traffic.stop_traffic(1)
    return compare_values(
        {"missing": 0, "reordered": 0},
        {
            "missing": sum(len(stream.list_missing_numbers()) for stream in streams),
            "reordered": sum(stream.count_order_errors() for stream in streams),
        },
    )


run_test(check_promise)
