#!/usr/bin/python3 -B
"""ORDER-16: behind routers with jumbo frames, a sender must learn the bundle's MTU of 1,500 bytes.

The core sends datagrams of 1,600 bytes. --control sends 1,500 bytes.
"""

import time

from fixture.recorded_group import Deployment, record_trigger
from fixture.runner import IS_CONTROL, format_result, run_test


def check_promise():
    group = Deployment(1)
    for name in [*group.routers, *group.hosts]:
        group.run_in_namespace("switch", f"ip link set {name} mtu 9000")
        group.run_in_namespace(name, "ip link set eth0 mtu 9000")
    for name in group.routers:
        group.run_in_namespace("internet", f"ip link set {name}-eth1 mtu 9000")
        group.run_in_namespace(name, "ip link set eth1 mtu 9000")
    time.sleep(2)
    flow = group.create_flow(0, "down", 20, (1500 if IS_CONTROL else 1600,))
    (stream,), _, _ = record_trigger(group, [flow], lambda: None, 1, 1)
    missing_numbers = stream.list_missing_numbers()
    # A router answers its first packet with an ICMP error.
    return len(missing_numbers) <= len(group.routers), format_result("at most one loss per router", missing_numbers)


run_test(check_promise)
