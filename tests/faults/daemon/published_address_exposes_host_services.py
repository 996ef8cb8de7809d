#!/usr/bin/python3 -B
"""SEC-14: with the routers' generated files, the Internet must reach only the published port of a published address.

Each host has a TCP and a UDP listener on port 22 of all its addresses, in both families.
"""

import select
import socket

from fixture.runner import compare_values, run_test
from fixture.small_group import SmallDeployment
from fixture.system import open_socket, open_udp_socket, run_command, wait_until

PORT = 22


def can_connect(address: str, port: int) -> bool:
    with open_socket("internet", socket.SOCK_STREAM, 6 if ":" in address else 4) as client:
        client.settimeout(2)
        return client.connect_ex((address, port)) == 0


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment()
    group.start_small_group()
    listeners = [open_socket(name, socket.SOCK_STREAM, 6) for name in group.core_names]
    for listener in listeners:
        listener.bind(("::", PORT))
        listener.listen()
    receivers = [open_udp_socket(name, "::", PORT) for name in group.core_names]
    open_ports = []
    for address, source in ("192.0.2.1", "198.51.100.1"), ("2001:db8::1", "2001:db8:ffff::1"):
        run_command(f"until ping -c 1 -W 1 {address}; do sleep 0.1; done", "internet")
        wait_until(f"{address} accepts a channel", lambda: can_connect(address, 4700))
        open_udp_socket("internet", source).sendto(b"x", (address, PORT))
        if can_connect(address, PORT):
            open_ports.append(f"TCP at {address}")
        for receiver in select.select(receivers, [], [], 1)[0]:
            receiver.recv(1)
            open_ports.append(f"UDP at {address}")
    return compare_values([], open_ports)


run_test(check_promise)
