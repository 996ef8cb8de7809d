#!/usr/bin/python3 -B
"""ORDER-3: a UDP flow keeps its order if the second fragment of each datagram reaches the gateway before the first.

A path that hashes on ports does that, because only the first fragment has them. Each datagram is complete before the
next one starts. One host sends a transfer at the site's plan, and a light flow whose datagrams have 2,000 and 200 bytes
in turn. No fault is applied. --control sends the first fragment first.
"""

import socket
import struct
import time

from fixture.datagram_flows import count_inversions, receive_numbers
from fixture.recorded_group import Lab, subtract_counters
from fixture.runner import IS_CONTROL, Expected, format_result, run_test
from fixture.system import SetupError, enter_namespace

TRANSFER_RATE, DURATION_S, MAX_FRAGMENT_SIZE = 250, 10, 1480


def make_fragments(flow, identification, number, size):
    (source, source_port), (destination, destination_port) = flow.sender.getsockname(), flow.receiver.getsockname()
    datagram = struct.pack("!HHHHI", source_port, destination_port, size + 8, 0, number).ljust(size + 8, b"x")
    fragments = []
    for offset in range(0, len(datagram), MAX_FRAGMENT_SIZE):
        fragment_field = offset // 8 | (0x2000 if offset + MAX_FRAGMENT_SIZE < len(datagram) else 0)
        # The kernel fills in the length and the checksum.
        header = struct.pack("!BBHHHBBH", 0x45, 0, 0, identification, fragment_field, 64, 17, 0)
        addresses = socket.inet_aton(source) + socket.inet_aton(destination)
        fragments.append(header + addresses + datagram[offset:offset + MAX_FRAGMENT_SIZE])
    return fragments if IS_CONTROL else fragments[::-1]


def check_promise():
    lab = Lab([["dsl", "dsl"]])
    lab.run_ctl("subscriber", "set", "site-0", "--down-mbps", 4)
    transfer, light_flow = (lab.create_flow(0, "down", 0) for _ in range(2))
    with enter_namespace(lab.core["namespace"]):
        raw_socket = socket.socket(socket.AF_INET, socket.SOCK_RAW, socket.IPPROTO_RAW)
    time.sleep(2)
    before = lab.read_bundle(0)
    start_time, identification, light_count = time.monotonic(), 0, 0
    for index in range(TRANSFER_RATE * DURATION_S):
        time.sleep(max(0, start_time + index / TRANSFER_RATE - time.monotonic()))
        datagrams = [(transfer, index, 2000)]
        if index % 25 == 0:
            datagrams += [(light_flow, light_count, 2000), (light_flow, light_count + 1, 200)]
            light_count += 2
        for flow, number, size in datagrams:
            identification += 1
            for fragment in make_fragments(flow, identification, number, size):
                raw_socket.sendto(fragment, (lab.sites[0]["address"], 0))
    time.sleep(3)
    arrivals = [receive_numbers(flow) for flow in (transfer, light_flow)]
    print(f"light flow: {arrivals[1][-24:]}\n{subtract_counters(lab.read_bundle(0), before, 'down')}")
    if len(arrivals[1]) < light_count / 2:
        raise SetupError(f"only {len(arrivals[1])} of {light_count} datagrams of the light flow arrived")
    inversion_counts = list(map(count_inversions, arrivals))
    return not any(inversion_counts), format_result(
        "0 reordered datagrams",
        f"{inversion_counts[0]} of {len(arrivals[0])} in the transfer, and {inversion_counts[1]} of "
        f"{len(arrivals[1])} in the light flow",
    )


run_test(check_promise, Expected.FAILURE)
