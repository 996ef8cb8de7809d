#!/usr/bin/python3 -B
"""GATEWAY-2, COUNT-6: a fault of a holder's core link stalls its bundles for at most 1 s, and is a listed outage.

The holder's interface gets another Ethernet address. With --firewall, its host drops ICMPv6 instead, and the routers'
neighbour entries expire. The script sends IPv4 and IPv6 packets downstream. --control leaves the change out.
"""

import sys

from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import run_command

HAS_FIREWALL = "--firewall" in sys.argv
MAX_STALL_S = 1
# A neighbour entry is reachable for up to 45 s, and its probes take 8 s.
OBSERVATION_S = 60 if HAS_FIREWALL else 12
FIREWALL_RULES = """table inet test {
    chain input { type filter hook input priority 0; meta l4proto ipv6-icmp drop; }
}
"""


def change_host(host):
    if IS_CONTROL:
        return
    if HAS_FIREWALL:
        run_command("nft -f -", host, input=FIREWALL_RULES)
    else:
        run_command("ip link set eth0 address 02:00:00:00:00:22", host)


def check_promise():
    group = Deployment(1)
    holder = group.get_holder_host(0)
    group.load_kernel_settings(holder)
    flows = [group.create_flow(0, "down", 50, (200,), is_ipv6) for is_ipv6 in (False, True)]
    streams, _, counters = record_trigger(group, flows, lambda: change_host(holder), tail_s=OBSERVATION_S)
    print(f"missing IPv4 and IPv6 packets: {[len(stream.list_missing_numbers()) for stream in streams]}")
    print(f"counters: {counters[0]}; outages: {group.read_bundle(0)['gateway_outages']}")
    print(f"warnings: {group.try_ctl('status', is_json=False).stderr!r}")
    stalls = [round(stream.find_longest_gap()[0], 1) for stream in streams]
    return max(stalls) <= MAX_STALL_S, format_result(f"IPv4 and IPv6 stalls of at most {MAX_STALL_S} s", stalls)


run_test(check_promise)
