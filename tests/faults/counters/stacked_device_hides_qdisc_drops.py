#!/usr/bin/python3 -B
"""An upstream packet that the host's qdisc drops must not count as delivered, also below a VLAN or a bond.

The hosts' addresses are on a macvlan device, which passes packets to its lower device as a VLAN device does. The
lower device has a slow pfifo_head_drop for the subscribers' packets, as a stand-in for fq_codel, and another queue for
the rest. --control uses pfifo.
"""

import time

from fixture.routed_group import INTERNET_ADDRESS, Stream, Traffic
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.stacked_group import LOWER_DEVICE, StackedDeployment
from fixture.system import SetupError, run_command

QDISC_COMMANDS = f"""
tc qdisc add dev {LOWER_DEVICE} root handle 1: htb default 1
tc class add dev {LOWER_DEVICE} parent 1: classid 1:1 htb rate 1gbit quantum 1514
tc class add dev {LOWER_DEVICE} parent 1: classid 1:2 htb rate 2mbit quantum 1514
tc qdisc add dev {LOWER_DEVICE} parent 1:2 {"pfifo" if IS_CONTROL else "pfifo_head_drop"} limit 20
tc filter add dev {LOWER_DEVICE} parent 1: protocol ip u32 match ip dst {INTERNET_ADDRESS}/32 flowid 1:2"""


def check_promise() -> tuple[bool, str]:
    group = StackedDeployment(f"ip link add eth0 up link {LOWER_DEVICE} type macvlan")
    group.start_small_group(lambda: [run_command(QDISC_COMMANDS, name) for name in group.core_names])
    group.wait_for_placement()
    address, _ = group.add_site("farm")
    time.sleep(2)
    before = group.query_ctl("show bundle farm")["up"]
    stream = Stream("farm", address, "internet", INTERNET_ADDRESS, packet_rate=500, payload_size=1000)
    traffic = Traffic([stream])
    time.sleep(8)
    traffic.stop_traffic(6)
    delivered_count = group.query_ctl("show bundle farm")["up"]["delivered_packets"] - before["delivered_packets"]
    if not 0 < len(stream.arrivals) < len(stream.send_times):
        raise SetupError(f"expected some but not all packets to be dropped: {stream.format_summary()}")
    return delivered_count <= len(stream.arrivals), format_result(
        f"delivered_packets of at most {len(stream.arrivals)}", delivered_count
    )


run_test(check_promise)
