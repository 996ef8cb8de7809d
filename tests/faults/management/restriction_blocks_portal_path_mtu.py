#!/usr/bin/python3 -B
"""SUB-19: a restricted site exchanges packets with the restricted_prefixes.

The path to the portal has an MTU of 1,400, and the router that reports it is not in restricted_prefixes. The site
uploads 5,000 bytes to the portal over TCP. The control is not restricted.
"""

import contextlib
import socket
import time

from fixture.radius_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, Expected, compare_values, run_test
from fixture.system import open_socket, run_command, wait_until

PORTAL_ADDRESS = "198.19.0.80"
BYTE_COUNT = 5000


def check_upload() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY, f'restricted_prefixes = ["{PORTAL_ADDRESS}/32"]')
    run_command(
        f"""ip netns add portal; ip link add portal0 up type veth peer name eth0 netns portal
        ip address add 198.18.9.1/24 dev portal0; ip -n portal address add 198.18.9.2/24 dev eth0
        ip -n portal address add {PORTAL_ADDRESS}/32 dev eth0; ip -n portal link set eth0 up
        ip -n portal route add default via 198.18.9.1; ip route add {PORTAL_ADDRESS} via 198.18.9.2 mtu lock 1400"""
    )
    group.add_subscriber("farm")
    group.start_site("farm")
    wait_until("the site has service", lambda: group.has_service("farm"))
    if not IS_CONTROL:
        group.run_ctl("subscriber restrict farm")
        wait_until("the restriction is in effect", lambda: not group.has_service("farm"))
    listener = open_socket("portal", socket.SOCK_STREAM)
    listener.bind((PORTAL_ADDRESS, 80))
    listener.listen()
    sender = open_socket("farm", socket.SOCK_STREAM)
    sender.settimeout(10)
    sender.connect((PORTAL_ADDRESS, 80))
    receiver = listener.accept()[0]
    sender.sendall(bytes(BYTE_COUNT))
    time.sleep(20)
    received_count = 0
    with contextlib.suppress(BlockingIOError):
        received_count = len(receiver.recv(2 * BYTE_COUNT, socket.MSG_DONTWAIT))
    return compare_values({"bytes_after_20_s": BYTE_COUNT}, {"bytes_after_20_s": received_count})


run_test(check_upload, Expected.FAILURE)
