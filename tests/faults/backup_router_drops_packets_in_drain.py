#!/usr/bin/python3 -B
"""MAINT-1: a gateway's drain must wait for a late router whose default route the hosts do not prefer.

router-2 announces its default route with a longer AS path. All BGP sessions are established, and both routers carry
downstream traffic. router-2 receives no BGP message for the first 0.6 s of the drain of core-3-gateway. --control
has the same delay, and equal AS paths.
"""

import threading
import time

from fixture.routed_group import INTERNET_ADDRESS, Deployment, Stream, Traffic
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import SetupError, run_command

ROUTER_DELAY_S = 0.6


def run_nft(command):
    run_command(["nft", command], "router-2")


def check_promise():
    deployment = Deployment()

    def prepend_default_route():
        path = deployment.get_directory("router-2") / "bird.conf"
        export_filter = "export filter { if net != 0.0.0.0/0 then reject; bgp_path.prepend(64601); accept; };"
        path.write_text(path.read_text().replace("export where net = 0.0.0.0/0;", export_filter))

    deployment.start_group(before_start=None if IS_CONTROL else prepend_default_route)
    deployment.wait_for_placement()
    streams = []
    for shard_id in deployment.read_placement()["core-3"][0][:4]:
        site = f"site-{shard_id}"
        address = deployment.add_site(site, f"--address 100.64.{8 * shard_id - 1}.200")[0]
        streams += [Stream("internet", INTERNET_ADDRESS, site, address, packet_rate=50) for _ in range(8)]
    if any(deployment.run_birdc(host, "show protocols").count("Established") != 2 for host in deployment.core_names):
        raise SetupError("a host lacks a BGP session")
    traffic = Traffic(streams)
    time.sleep(1)
    run_nft("add table inet late; add chain inet late input { type filter hook input priority 0; }")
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
