#!/usr/bin/python3 -B
"""POOL-6: the agent routes a leased /60. RFC 8415, section 18.3.7: a Release ends only the leases that it names.

A scripted router gets a /60, and then releases a prefix of another pool with the same IAID. --control sends no Release.
"""

import ipaddress
import socket
import struct
import time

from fixture.dual_stack import connect_dual_stack_site
from fixture.managed_sites import set_profile
from fixture.runner import IS_CONTROL, Expected, format_result, run_test
from fixture.server_group import Group
from fixture.system import enter_namespace, run_command
from fixture.router_support import create_office_router

SOLICIT, REQUEST, RELEASE = 1, 3, 8
CLIENT_ID, SERVER_ID, IA_PD, IA_PREFIX = 1, 2, 25, 26
CLIENT_DUID = bytes.fromhex("00030001020000000007")


def encode_option(code, value):
    return struct.pack("!HH", code, len(value)) + value


def parse_options(data):
    options = {}
    while data:
        code, size = struct.unpack_from("!HH", data)
        options[code], data = data[4:4 + size], data[4 + size:]
    return options


def exchange_message(message_type, server_id=b"", prefix=None):
    association = struct.pack("!III", 7, 0, 0)
    if prefix:
        association += encode_option(IA_PREFIX, struct.pack("!IIB", 0, 0, prefix.prefixlen) + prefix[0].packed)
    message = bytes([message_type, 0, 0, message_type]) + encode_option(CLIENT_ID, CLIENT_DUID)
    message += (encode_option(SERVER_ID, server_id) if server_id else b"") + encode_option(IA_PD, association)
    with enter_namespace("office"), socket.socket(socket.AF_INET6, socket.SOCK_DGRAM) as client:
        client.bind(("::", 546))
        client.settimeout(3)
        client.sendto(message, ("ff02::1:2", 547, 0, socket.if_nametoindex("up0")))
        return parse_options(client.recv(2048)[4:])


def check_route():
    group = Group()
    group.add_servers(1)
    set_profile(group, "lan", 'lan_interface = "lan0"')
    site = connect_dual_stack_site(group, "--profile lan")
    create_office_router(site.namespace)
    time.sleep(3)
    server_id = exchange_message(SOLICIT)[SERVER_ID]
    value = parse_options(exchange_message(REQUEST, server_id)[IA_PD][12:])[IA_PREFIX]
    prefix = ipaddress.ip_network((value[9:25], value[8]))
    if not IS_CONTROL:
        exchange_message(RELEASE, server_id, ipaddress.ip_network("2001:db8:200:10::/60"))
    time.sleep(1)
    route = run_command(f"ip -6 route show {prefix}", site.namespace).strip()
    return bool(route), format_result(f"a route to {prefix}", route or "none")


run_test(check_route, Expected.FAILURE)
