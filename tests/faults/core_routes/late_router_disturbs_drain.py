#!/usr/bin/python3 -B
"""MAINT-1, ORDER-3: a gateway's drain loses and reorders no packet if one router follows 0.6 s after the other.

One site in each of four shards of core-3 receives eight UDP flows through both routers. router-2 receives no BGP
message for the first 0.6 s of the drain of core-3-gateway. As a backup router, it announces its default route with a
longer AS path, so the hosts do not prefer it. --control leaves out the delay, or the longer AS path.
"""

import threading
import time
from functools import partial

from fixture.routed_group import INTERNET_ADDRESS, Deployment, Stream, Traffic
from fixture.runner import IS_CONTROL, compare_values, run_cases
from fixture.system import SetupError, run_command

ROUTER_DELAY_S = 0.6


def run_nft(command):
    run_command(["nft", command], "router-2")


def check_drain(is_late, is_backup):
    deployment = Deployment()

    def prepend_default_route():
        path = deployment.get_directory("router-2") / "bird.conf"
        export_filter = "export filter { if net != 0.0.0.0/0 then reject; bgp_path.prepend(64601); accept; };"
        path.write_text(path.read_text().replace("export where net = 0.0.0.0/0;", export_filter))

    deployment.start_group(before_start=prepend_default_route if is_backup else None)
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
    if is_late:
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


CASES = {
    "late_router_drops_packets_in_drain": partial(check_drain, is_late=not IS_CONTROL, is_backup=False),
    "backup_router_drops_packets_in_drain": partial(check_drain, is_late=True, is_backup=not IS_CONTROL),
}
run_cases(CASES)
