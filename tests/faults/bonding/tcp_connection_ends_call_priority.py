#!/usr/bin/python3 -B
"""FLOW-1, CAP-4: a call stays real-time, and so passes a used-up data cap, whatever other flows the site has.

During the call, the site makes one attempt to open a TCP connection, and the core makes another. Their ports are among
the one in 65,534 whose hash equals the call's in 16 bits. --control uses the next source ports.
"""

import socket
import struct

from fixture.capped_call import CALL_PORT, check_call, connect_capped_site
from fixture.runner import IS_CONTROL, run_test
from fixture.server_group import CORE_ADDRESS
from fixture.system import open_socket

MASK = 2**64 - 1


def mix_bits(value):
    value = (value ^ value >> 30) * 0xBF58476D1CE4E5B9 & MASK
    value = (value ^ value >> 27) * 0x94D049BB133111EB & MASK
    return value ^ value >> 31


def compute_flow_key(protocol, source, destination):
    """Follows identify_flow(), and reduces the hash to 16 bits."""
    addresses = struct.unpack("!Q", socket.inet_aton(source[0]) + socket.inet_aton(destination[0]))[0]
    return mix_bits(mix_bits(protocol << 32 | source[1] << 16 | destination[1]) ^ addresses) % 65534


def find_colliding_ports(source_address, destination_address):
    call_key = compute_flow_key(socket.IPPROTO_UDP, (source_address, CALL_PORT), (destination_address, CALL_PORT))
    return next(
        (source_port, port)
        for port in range(443, 1024)
        for source_port in range(32768, 61000)
        if compute_flow_key(socket.IPPROTO_TCP, (source_address, source_port), (destination_address, port)) == call_key
    )


def check_promise():
    site = connect_capped_site()
    ends = [(site.namespace, site.address), (None, CORE_ADDRESS)]
    attempts = []
    for (namespace, source_address), (_, destination_address) in (ends, ends[::-1]):
        source_port, port = find_colliding_ports(source_address, destination_address)
        tcp_socket = open_socket(namespace, socket.SOCK_STREAM | socket.SOCK_NONBLOCK)
        tcp_socket.bind((source_address, source_port + IS_CONTROL))
        attempts.append((tcp_socket, (destination_address, port)))
        print(f"TCP from {tcp_socket.getsockname()} to {attempts[-1][1]}")

    def send_one_syn_each():
        for tcp_socket, destination in attempts:
            tcp_socket.connect_ex(destination)
            tcp_socket.close()

    return check_call(site, 1000, 5 << 24, send_one_syn_each)


run_test(check_promise)
