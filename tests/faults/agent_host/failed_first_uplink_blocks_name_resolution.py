#!/usr/bin/python3 -B
"""AGENT-9, BRIEF-9: a site joins by a DNS name if its resolver and the group are reachable through one uplink.

The resolver is a host on the Internet, which both uplinks reach. The line behind wan0, whose default route has the
lowest metric, fails and the interface keeps its carrier. Then the agent restarts. With --control wan1's line fails.
"""

import socket
import threading

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import INTERNET_ADDRESSES, Fixture, get_lan_path, serve_dns, set_isp_filter
from fixture.system import log_message, measure_time_until, open_socket, run_command

RESOLVER_ADDRESS = (INTERNET_ADDRESSES[4], 53)
JOIN_TIMEOUT_S = 60


def start_resolver(fixture):
    dns_socket = open_socket("internet")
    dns_socket.bind(RESOLVER_ADDRESS)
    threading.Thread(target=serve_dns, args=(dns_socket, ["192.0.2.1"], set()), daemon=True).start()
    (fixture.directory / "resolv.conf").write_text(f"nameserver {RESOLVER_ADDRESS[0]}\n")
    run_command(f"mount --bind {fixture.directory}/resolv.conf /etc/resolv.conf")


def query_resolver(interface):
    """Raises TimeoutError unless the resolver answers through `interface`."""
    with open_socket("site") as query_socket:
        query_socket.setsockopt(socket.SOL_SOCKET, socket.SO_BINDTODEVICE, interface.encode())
        query_socket.settimeout(2)
        query_socket.sendto(b"\0\1\1\0\0\1" + bytes(6) + b"\4bond\4test\0\0\1\0\1", RESOLVER_ADDRESS)
        query_socket.recv(512)


def check_join():
    fixture = Fixture()
    fixture.create_site()
    start_resolver(fixture)
    fixture.start_group(published_address="bond.test:4700")
    fixture.add_subscriber()
    fixture.start_agent()
    fixture.wait_for_service()
    failed_index = int(IS_CONTROL)
    set_isp_filter(f'iifname "modem{failed_index}" drop\noifname "modem{failed_index}" drop')
    fixture.stop_process("agent")
    fixture.start_agent()
    delay_s = measure_time_until(lambda: get_lan_path() == "bundle", JOIN_TIMEOUT_S)
    query_resolver(f"wan{1 - failed_index}")
    log_message(fixture.summarize_status())
    return delay_s is not None, format_result(
        "service through the working uplink",
        f"none for {JOIN_TIMEOUT_S} s" if delay_s is None else f"service after {delay_s:.1f} s",
    )


run_test(check_join)
