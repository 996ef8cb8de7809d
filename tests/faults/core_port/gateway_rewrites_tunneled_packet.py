#!/usr/bin/python3 -B
"""Downstream packets must reach the site unchanged.

The core sends Ethernet-over-GRE packets to the site. Each carries a TCP acknowledgement without options, in a frame
that has the usual padding to 60 bytes. All checksums are correct. The acknowledgement number takes 65,536 consecutive
values, so the TCP checksum takes every value. --control leaves out the padding.
"""

import socket
import struct
import time

from fixture.recorded_group import Lab
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SO_RCVBUFFORCE, SetupError, call_in_namespace

PACKET_COUNT = 65536
PACKET_RATE = 5000
PROTOCOL_GRE = 47
INNER_ADDRESSES = socket.inet_aton("192.168.50.1") + socket.inet_aton("192.168.50.2")
# The GRE header and the Ethernet header.
INNER_IP_OFFSET = 4 + 14


def compute_checksum(data):
    total = sum(struct.unpack(f"!{len(data) // 2}H", data))
    while total >> 16:
        total = (total & 0xFFFF) + (total >> 16)
    return total ^ 0xFFFF


def build_pseudo_header(segment_size):
    return INNER_ADDRESSES + struct.pack("!HH", socket.IPPROTO_TCP, segment_size)


def build_gre_payload(acknowledgement_number):
    segment = struct.pack("!HHIIBBHHH", 445, 50000, 1, acknowledgement_number, 0x50, 0x10, 8192, 0, 0)
    segment = segment[:16] + struct.pack("!H", compute_checksum(build_pseudo_header(20) + segment)) + segment[18:]
    header = struct.pack("!BBHHHBBH", 0x45, 0, 40, 1, 0x4000, 64, socket.IPPROTO_TCP, 0) + INNER_ADDRESSES
    header = header[:10] + struct.pack("!H", compute_checksum(header)) + header[12:]
    frame = bytes.fromhex("020000000002 020000000001 0800") + header + segment
    return struct.pack("!HH", 0, 0x6558) + (frame if IS_CONTROL else frame.ljust(60, b"\0"))


def describe_inner_packet(payload):
    packet = payload[INNER_IP_OFFSET:]
    (total_length,) = struct.unpack_from("!H", packet, 2)
    is_valid = (
        compute_checksum(packet[:20]) == 0
        and compute_checksum(build_pseudo_header(total_length - 20) + packet[20:total_length]) == 0
    )
    return f"ip_total_length={total_length} tcp_data_bytes={total_length - 40} checksums_valid={is_valid}"


def check_promise():
    lab = Lab([["fibre", "fibre"]])
    site = lab.sites[0]
    sender, receiver = (
        call_in_namespace(host["namespace"], lambda: socket.socket(socket.AF_INET, socket.SOCK_RAW, PROTOCOL_GRE))
        for host in (lab.core, site)
    )
    receiver.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 256 << 20)
    receiver.settimeout(3)
    payloads = [build_gre_payload(number) for number in range(PACKET_COUNT)]
    start_time = time.monotonic()
    for number, payload in enumerate(payloads):
        time.sleep(max(0, start_time + number / PACKET_RATE - time.monotonic()))
        sender.sendto(payload, (site["address"], 0))
    received_count = changed_count = 0
    try:
        for _ in range(PACKET_COUNT):
            payload = receiver.recv(2048)[20:]
            received_count += 1
            expected = payloads[struct.unpack_from("!I", payload, INNER_IP_OFFSET + 28)[0]]
            if payload != expected:
                changed_count += 1
                print(f"sent:     {expected.hex()} {describe_inner_packet(expected)}")
                print(f"received: {payload.hex()} {describe_inner_packet(payload)}")
    except TimeoutError:
        if changed_count == 0:
            raise SetupError(f"only {received_count} of {PACKET_COUNT} packets arrived")
    return (changed_count <= 0, f"expected 0 changed packets of {received_count} received; got {changed_count}")


run_test(check_promise)
