#!/usr/bin/python3 -B
"""docs/routing.md: with the generated files, a router that loses a single link drops no traffic. BRIEF-9, ORDER-6.

The uplink of router-1 loses its carrier, because the port at the other end goes down, and the Internet turns to
router-2. --control sets the interface down on router-1 itself, as tests/installation/gateway_test.py does.
"""

import time

from fixture.routed_group import Deployment, Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, run_test
from fixture.system import log_message, run_command

OBSERVATION_S = 75


def test_carrier_loss():
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    sites = {
        f"site-{name}": deployment.add_site(f"site-{name}", f"--address 100.64.{8 * shard_ids[0] - 1}.200")[0]
        for name, (shard_ids, _) in deployment.read_placement().items()
    }
    streams = {site: open_stream_pair(site, address, packet_rate=50) for site, address in sites.items()}
    traffic = Traffic([stream for pair in streams.values() for stream in pair])
    time.sleep(2)
    deployment.route_through(["router-2"])
    if IS_CONTROL:
        run_command("ip link set eth1 down", "router-1")
    else:
        run_command("ip link set net253 down", "internet")
    # BIRD scans the kernel's table every 60 s.
    time.sleep(OBSERVATION_S)
    log_message("router-1: " + run_command("ip route show default", "router-1"))
    log_message("status: " + deployment.try_ctl("status").stderr)
    traffic.stop_traffic(3)
    excess_count = 0
    for site, (upstream, downstream) in streams.items():
        log_message(upstream.format_summary())
        log_message(downstream.format_summary())
        counters = deployment.query_ctl(f"show bundle {site}")["up"]
        log_message(f"{site}: upstream counters {counters}")
        excess_count += max(0, counters["delivered_packets"] - len(upstream.arrivals))
    stall_s = max(upstream.get_longest_stall() for upstream, _ in streams.values())
    return stall_s < 3, (
        f"expected: upstream traffic continues through router-2 within 3 s; got: a stall of {stall_s:.1f} s in "
        f"{OBSERVATION_S} s, and {excess_count} more packets counted as delivered than the streams received"
    )


run_test(test_carrier_loss)
