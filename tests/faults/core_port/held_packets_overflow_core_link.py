#!/usr/bin/python3 -B
"""Upstream packets that wait while a gateway changes its router are not lost.

Each host's link carries 100 Mbit/s each way, and has Linux's default queue of 1,000 packets. 16 sites of one shard
send 50 Mbit/s in all. The BGP sessions of each router in turn are shut down for maintenance, while it keeps forwarding.
--control leaves the sessions up. --unlimited leaves out the links' rate limit.
"""

import os
import sys
import time

from fixture.routed_group import Traffic, open_stream_pair
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.small_group import SmallDeployment
from fixture.system import log_message, run_command
from fixture.gateway_checks import read_bundles, sum_counter_increases, summarize_streams

SITE_COUNT = 16
PACKET_RATE, PAYLOAD_SIZE = 700, 532
LINK_MBPS = 100


def limit_link_rates(group):
    for host in group.core_names if "--unlimited" not in sys.argv else ():
        for namespace, device in (host, "eth0"), ("switch", host):
            run_command(
                f"""ip link set {device} txqueuelen 1000
                tc qdisc add dev {device} root handle 1: tbf rate {LINK_MBPS}mbit burst 32k limit 16m
                tc qdisc add dev {device} parent 1:1 pfifo_fast""",
                namespace,
            )
            # A veth device receives on the sender's CPU, so the shaper's timer would reorder packets.
            cpu_mask = f"{1 << min(os.sched_getaffinity(0)):x}"
            run_command(f"echo {cpu_mask} > /sys/class/net/{device}/queues/rx-0/rps_cpus", namespace)


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment()
    group.start_group("100.64.0.0/16 --gateway 1", lambda: limit_link_rates(group))
    time.sleep(5)
    # The link of the shard's holder then carries only the trunks and the core's packets.
    group.run_ctl("drain core-1")
    addresses = {name: group.add_site(name)[0] for name in (f"site-{index}" for index in range(SITE_COUNT))}
    time.sleep(3)
    before = read_bundles(group, addresses)
    streams = [
        open_stream_pair(name, address, packet_rate=PACKET_RATE, payload_size=PAYLOAD_SIZE)[0]
        for name, address in addresses.items()
    ]
    traffic = Traffic(streams)
    time.sleep(4)
    for router in group.router_names:
        sessions = "\\\"core-*\\\""
        if not IS_CONTROL:
            log_message(f"shutting down the sessions of {router}")
            group.run_birdc(router, f"disable {sessions}")
        time.sleep(3)
        group.run_birdc(router, f"enable {sessions}")
        time.sleep(8)
    traffic.stop_traffic()
    counters = sum_counter_increases(before, read_bundles(group, addresses), "up")
    summary = summarize_streams(streams)
    log_message(streams[0].format_summary())
    log_message(" ".join(run_command("tc -s qdisc show dev eth0", "core-1").splitlines()[:2]))
    result = f"{summary}, with the counters {counters}"
    return summary["missing"] == 0, format_result("0 missing upstream packets", result)


run_test(check_promise)
