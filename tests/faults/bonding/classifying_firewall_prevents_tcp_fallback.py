#!/usr/bin/python3 -B
"""A channel whose UDP is blocked moves to TCP, also if the firewall needs a few datagrams to classify a flow.

The only uplink passes the first 8 datagrams of each UDP flow, as an application firewall does, and all TCP. A LAN host
downloads for 15 s, from 10 s after the block began. --control drops all UDP.
"""

import contextlib
import socket
import threading
import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.site_router import INTERNET_ADDRESSES, Fixture, set_isp_filter
from fixture.system import log_message, open_socket, run_command

DURATION_S = 15
LINE_RATE_MBPS = 10


def send_stream(listener):
    with contextlib.suppress(OSError), listener.accept()[0] as connection:
        while True:
            connection.sendall(bytes(1 << 16))


def measure_download_mbps():
    listener = open_socket("internet", socket.SOCK_STREAM)
    listener.bind((INTERNET_ADDRESSES[4], 8080))
    listener.listen()
    threading.Thread(target=send_stream, args=(listener,), daemon=True).start()
    byte_count, end_time = 0, time.monotonic() + DURATION_S
    with open_socket("lan", socket.SOCK_STREAM) as connection, contextlib.suppress(OSError):
        connection.settimeout(DURATION_S)
        connection.connect((INTERNET_ADDRESSES[4], 8080))
        while (remaining_s := end_time - time.monotonic()) > 0:
            connection.settimeout(remaining_s)
            byte_count += len(connection.recv(1 << 16))
    return byte_count * 8 / DURATION_S / 1e6


def check_fallback():
    fixture = Fixture()
    fixture.create_site(uplink_count=1)
    run_command(f"tc qdisc add dev modem0 root tbf rate {LINE_RATE_MBPS}mbit burst 32k latency 50ms", "isp")
    fixture.start_group()
    fixture.add_subscriber(uplink_count=1)
    fixture.start_agent()
    fixture.wait_for_service()
    condition = "" if IS_CONTROL else "ct packets > 8"
    set_isp_filter(f"udp dport 4700 {condition} drop\nudp sport 4700 {condition} drop")
    time.sleep(10)
    rate_mbps = measure_download_mbps()
    log_message(fixture.summarize_status())
    transport = fixture.get_status()["channels"][0]["transport"]
    return rate_mbps > LINE_RATE_MBPS / 2, format_result(
        f"over {LINE_RATE_MBPS / 2} Mbit/s over tcp", f"{rate_mbps:.3f} Mbit/s over {transport}"
    )


run_test(check_fallback)
