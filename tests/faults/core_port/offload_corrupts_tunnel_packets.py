#!/usr/bin/python3 -B
"""ORDER-3: downstream packets arrive unchanged. docs/core-port.md says that offloads can stay on.

A Linux host with default offloads sends 1 MB by TCP through a VXLAN tunnel to a site. Only virtual links lie between it
and the gateway, so checksums and segmentation are still pending there. --control turns off the sender's offloads.
"""

import socket
import threading

from fixture.routed_group import INTERNET_ADDRESS, Deployment
from fixture.runner import IS_CONTROL, run_test
from fixture.system import call_in_namespace, log_message, run_command

TRANSFER_SIZE = 1_000_000
TIMEOUT_S = 10


def test_tunnel():
    deployment = Deployment()
    deployment.start_group()
    deployment.wait_for_placement()
    address, _ = deployment.add_site("farm")
    for host, local, remote, number in ("farm", address, INTERNET_ADDRESS, 2), (
        "internet",
        INTERNET_ADDRESS,
        address,
        1,
    ):
        run_command(
            f"""ip link add vxlan0 up mtu 1450 type vxlan id 5 dstport 4789 local {local} remote {remote}
                             ip address add 192.168.9.{number}/24 dev vxlan0""",
            host,
        )
    if IS_CONTROL:
        run_command("ethtool -K vxlan0 tx off", "internet")
    run_command("ping -c 1 -W 3 192.168.9.2", "internet")
    listener = call_in_namespace("farm", lambda: socket.create_server(("192.168.9.2", 5000)))
    client = call_in_namespace("internet", socket.socket)
    for tcp_socket in listener, client:
        tcp_socket.settimeout(TIMEOUT_S)
    received_size = 0
    try:
        client.connect(("192.168.9.2", 5000))
        threading.Thread(target=client.sendall, args=(bytes(TRANSFER_SIZE),), daemon=True).start()
        connection = listener.accept()[0]
        connection.settimeout(TIMEOUT_S)
        while received_size < TRANSFER_SIZE and (data := connection.recv(65536)):
            received_size += len(data)
    except TimeoutError:
        log_message(f"timeout after {TIMEOUT_S} s")
    error_count = int(run_command("nstat --ignore --zeros --noupdate UdpInCsumErrors", "farm").split()[2])
    return received_size == TRANSFER_SIZE and error_count == 0, (
        f"expected: {TRANSFER_SIZE} bytes and no checksum error at the site; got: {received_size} bytes and "
        f"{error_count} "
        f"checksum errors"
    )


run_test(test_tunnel)
