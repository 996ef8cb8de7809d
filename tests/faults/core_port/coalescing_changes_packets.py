#!/usr/bin/python3 -B
"""ORDER-3: downstream packets arrive unchanged. docs/core-port.md says that offloads can stay on.

The gateways' interfaces have GRO on, as a network card has by default. The Internet sends 20 TCP segments with one IPv4
identification and DF (RFC 6864), and 20 with the CWR flag (an AccECN counter, RFC 9768), to a host behind the site. The
test compares each packet that the host receives with the one that was sent. --control leaves GRO off. It needs ethtool.
"""

import os
import socket
import struct
import time

from fixture.routed_group import CORE_NAMES, INTERNET_ADDRESS, Deployment
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError, call_in_namespace, log_message, run_command

LAN_ADDRESS = "203.0.113.2"
SEGMENT_COUNT = 20
SEGMENT_SIZE = 1000


def compute_checksum(data):
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    while total >> 16:
        total = (total & 0xFFFF) + (total >> 16)
    return struct.pack("!H", 0xFFFF - total)


def make_segment(source_port, index, identification, flags):
    addresses = socket.inet_aton(INTERNET_ADDRESS) + socket.inet_aton(LAN_ADDRESS)
    segment = struct.pack("!HHIIHHHH", source_port, 2000, 1 + SEGMENT_SIZE * index, 1, 0x5000 | flags, 1000, 0, 0)
    segment += os.urandom(SEGMENT_SIZE)
    segment = segment[:16] + compute_checksum(addresses + struct.pack("!HH", 6, len(segment)) + segment) + segment[18:]
    return struct.pack("!BBHHHBBH", 0x45, 0, 20 + len(segment), identification, 0x4000, 64, 6, 0) + addresses + segment


def clear_mutable_fields(packet):
    """Clears the TTL and the header checksum, which routers change."""
    return packet[:8] + b"\0" + packet[9:10] + b"\0\0" + packet[12:]


def test_coalescing():
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    deployment.add_site("farm", "--routed-prefixes 203.0.113.0/28")
    deployment.add_host("lan")
    deployment.connect_hosts("farm", "lan0", "lan", "eth0")
    run_command(
        "ip address add 203.0.113.1/28 dev lan0; sysctl -q net.ipv4.ip_forward=1; ethtool -K lan0 tx off gso off",
        "farm",
    )
    run_command(f"ip address add {LAN_ADDRESS}/28 dev eth0", "lan")
    run_command(f"ping -c 1 -W 2 {LAN_ADDRESS}", "farm")
    for host in CORE_NAMES:
        # A veth device coalesces only if its peer has no TSO. The timeout of 100 us stands for interrupt moderation.
        run_command(f"ethtool -K {host} tso off gso off", "switch")
        if not IS_CONTROL:
            run_command("ethtool -K eth0 gro on; echo 100000 > /sys/class/net/eth0/gro_flush_timeout", host)
    time.sleep(3)
    sender = call_in_namespace("internet", lambda: socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW))
    receiver = call_in_namespace(
        "lan", lambda: socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
    )
    receiver.settimeout(3)
    changed_counts = {}
    for name, packets in (
        ("identification", [make_segment(1000, index, 5, 0x10) for index in range(SEGMENT_COUNT)]),
        ("CWR", [make_segment(1001, index, 5 + index, 0x190) for index in range(SEGMENT_COUNT)]),
    ):
        for packet in packets:
            sender.sendto(packet, (LAN_ADDRESS, 0))
        try:
            received = [clear_mutable_fields(receiver.recv(65536)) for _ in packets]
        except TimeoutError:
            raise SetupError(f"fewer than {SEGMENT_COUNT} segments arrived") from None
        changed_counts[name] = sum(clear_mutable_fields(sent) != packet for sent, packet in zip(packets, received))
        log_message(
            f"{name}: received identifications {[struct.unpack_from('!H', packet, 4)[0] for packet in received]}, "
            f"TCP flags {' '.join(f'{packet[33]:x}' for packet in received)}"
        )
    return not any(changed_counts.values()), (
        f"expected: no changed packet; got: {changed_counts['identification']} of {SEGMENT_COUNT} with another "
        f"identification, and {changed_counts['CWR']} of {SEGMENT_COUNT} with other TCP flags"
    )


run_test(test_coalescing)
