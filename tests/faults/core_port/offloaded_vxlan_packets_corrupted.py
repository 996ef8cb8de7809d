#!/usr/bin/python3 -B
"""TCP inside VXLAN must cross a bundle while the offloads are on.

The core is one end of the tunnel, and reaches the gateways over virtual Ethernet. It sends 1 MB to the site.
--control turns off the transmit offloads of the core's tunnel device, so that its kernel completes the packets.
"""

import socket
import threading

from fixture.recorded_group import Lab
from fixture.runner import IS_CONTROL, run_test
from fixture.system import call_in_namespace

BYTE_COUNT = 1_000_000
TIMEOUT_S = 10


def check_promise():
    lab = Lab([["fibre", "fibre"]])
    site = lab.sites[0]
    for number, (local, remote) in enumerate(((lab.core, site), (site, lab.core)), 1):
        lab.run_in_namespace(
            local["namespace"],
            "ip link add tunnel0 up mtu 1400 type vxlan id 5 dstport 4789 "
            f"local {local['address']} remote {remote['address']}; "
            f"ip address add 192.168.77.{number}/24 dev tunnel0",
        )
    if IS_CONTROL:
        lab.run_in_namespace(lab.core["namespace"], "ethtool -K tunnel0 tx off")
    lab.run_in_namespace(lab.core["namespace"], "ping -c 3 -i 0.2 -W 2 192.168.77.2")
    listener = call_in_namespace(site["namespace"], lambda: socket.create_server(("192.168.77.2", 5000)))
    sender = call_in_namespace(lab.core["namespace"], socket.socket)
    threading.Thread(
        daemon=True, target=lambda: sender.connect_ex(("192.168.77.2", 5000)) or sender.sendall(bytes(BYTE_COUNT))
    ).start()
    received_count = 0
    listener.settimeout(TIMEOUT_S)
    try:
        connection, _ = listener.accept()
        connection.settimeout(TIMEOUT_S)
        while received_count < BYTE_COUNT:
            received_count += len(connection.recv(65536))
    except TimeoutError:
        pass
    print(lab.run_in_namespace(site["namespace"], "nstat -asz UdpInCsumErrors TcpInCsumErrors IpExtInTruncatedPkts"))
    return (received_count >= BYTE_COUNT, f"expected {BYTE_COUNT} bytes in {TIMEOUT_S} s; got {received_count}")


run_test(check_promise)
