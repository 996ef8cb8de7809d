#!/usr/bin/python3 -B
"""A site cannot pin a server's memory (SEC-9).

The scripted site states a fast channel with a long round trip and a large window. The core sends it 70 MB once. From
then on the site sends one keepalive per second, and never a receipt for that data. With --control it reports the data
as delivered 10 s after the burst.
"""

import time

from fixture.input_lab import Lab
from fixture.runner import IS_CONTROL, run_test
from fixture.scripted_site import encode_receipt, encode_settings
from fixture.system import SetupError, open_socket

PACKET_COUNT = 47_000
PACKETS_PER_SECOND = 25_000
IDLE_DURATION_S = 120
MAX_BUFFER_MIB = 8
LARGEST_WINDOW_CODE = 0xFF


def read_buffer_mib(lab):
    return sum(server["buffer_bytes"] for server in lab.query_json("show", "servers")["servers"]) / 2**20


def check_promise():
    with Lab(server_count=3, site_count=1) as lab:
        site = lab.create_scripted_site(0)
        site.join()
        site.send_frames(encode_settings(1, {0: (0, 3000, 10_000_000, 1400)}))
        time.sleep(0.1)
        site.send_frames(encode_receipt(0, 0, LARGEST_WINDOW_CODE, {}))
        time.sleep(0.1)
        core_socket = open_socket(lab.topology["core"]["namespace"])
        start_time = time.monotonic()
        for index in range(PACKET_COUNT):
            if index % 50 == 0:
                time.sleep(max(0, start_time + index / PACKETS_PER_SECOND - time.monotonic()))
            core_socket.sendto(bytes(1472), (site.address, 5000))
        initial_mib = read_buffer_mib(lab)
        if initial_mib < 2 * MAX_BUFFER_MIB:
            raise SetupError(f"the burst occupies only {initial_mib:.1f} MiB")
        for second in range(1, IDLE_DURATION_S + 1):
            time.sleep(1)
            site.receive_datagrams()
            is_receipt_due = IS_CONTROL and second == 10
            site.send_frames(
                encode_receipt(second * 10**6, PACKET_COUNT, LARGEST_WINDOW_CODE, {}) if is_receipt_due else b""
            )
            if second % 20 == 0:
                buffer_mib = read_buffer_mib(lab)
                print(f"{second} s after the last packet: {buffer_mib:.1f} MiB of packet memory, term {site.term}")
                if buffer_mib <= MAX_BUFFER_MIB:
                    break
        return (
            buffer_mib <= MAX_BUFFER_MIB,
            f"expected at most {MAX_BUFFER_MIB} MiB of packet memory {IDLE_DURATION_S} s after the last packet, "
            f"got {buffer_mib:.1f} MiB after {second} s ({initial_mib:.1f} MiB directly after the burst)",
        )


run_test(check_promise)
