#!/usr/bin/python3 -B
"""One UDP flow must keep its order, also if some of its datagrams are IP fragments.

Every 20 ms the sender writes three datagrams of 4,000 bytes and then one of 200 bytes to one socket, in each direction
and address family. No fault is applied. --control replaces each large datagram with three of 1,333 bytes.
"""

import socket
import struct
import time

from fixture.recorded_group import Lab
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError

BURST_COUNT = 250
PAYLOAD_SIZES = (1333,) * 9 + (200,) if IS_CONTROL else (4000,) * 3 + (200,)


def check_promise():
    lab = Lab([["dsl", "dsl"]])
    results = []
    for direction in ("down", "up"):
        for is_ipv6 in (False, True):
            flow = lab.create_flow(0, direction, 0, is_ipv6=is_ipv6)
            sizes = PAYLOAD_SIZES * BURST_COUNT
            for number, size in enumerate(sizes):
                flow.sender.sendto(struct.pack("!I", number).ljust(size, b"x"), flow.receiver.getsockname())
                if (number + 1) % len(PAYLOAD_SIZES) == 0:
                    time.sleep(0.02)
            flow.receiver.settimeout(1)
            numbers = []
            try:
                for _ in sizes:
                    numbers.append(struct.unpack_from("!I", flow.receiver.recv(8192))[0])
            except socket.timeout:
                if len(numbers) < len(sizes) / 2:
                    raise SetupError(f"only {len(numbers)} of {len(sizes)} datagrams arrived")
            reordered_count = sum(later < earlier for earlier, later in zip(numbers, numbers[1:]))
            name = f"{direction} IPv{6 if is_ipv6 else 4}"
            print(f"{name}: sent={len(sizes)} received={len(numbers)} arrival_order[400:412]={numbers[400:412]}")
            results.append((name, reordered_count))
    got = ", ".join(f"{count} ({name})" for name, count in results)
    return (not any(count for _, count in results), f"expected 0 reorderings in {BURST_COUNT} bursts; got {got}")


run_test(check_promise)
