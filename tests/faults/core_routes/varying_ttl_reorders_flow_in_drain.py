#!/usr/bin/python3 -B
"""ORDER-3, MAINT-6: a gateway's handover reorders no packet of a flow, whatever TTL its packets have.

The group is that of docs/zones.md, without added delay. A site receives UDP flows in bursts of 10 packets, five bursts
a second. The TTL alternates between 64 and 63, as in a tunnel that inherits it from two senders. The site's gateway is
drained and undrained. With --control every packet has a TTL of 64.
"""

import socket
import time

from fixture.routed_group import INTERNET_ADDRESS, Stream, Traffic
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import log_message
from fixture.zoned_group import ZonedDeployment


class AlternatingTtlSocket:
    def __init__(self, udp_socket):
        self.udp_socket, self.packet_count = udp_socket, 0

    def sendto(self, payload, destination):
        self.udp_socket.setsockopt(socket.IPPROTO_IP, socket.IP_TTL, 64 if IS_CONTROL else 64 - self.packet_count % 2)
        self.packet_count += 1
        self.udp_socket.sendto(payload, destination)


def check_order():
    deployment = ZonedDeployment()
    deployment.start_group()
    deployment.wait_for_placement(4)
    address = deployment.add_site("farm")[0]
    streams = [
        Stream("internet", INTERNET_ADDRESS, "farm", address, packet_rate=1000, burst=(0.01, 0.2 + 0.007 * index))
        for index in range(8)
    ]
    for stream in streams:
        stream.send_socket = AlternatingTtlSocket(stream.send_socket)
    traffic = Traffic(streams)
    time.sleep(2)
    holder = deployment.get_holder("farm")
    for command, delay_s in ("drain", 3), ("undrain", 7):
        log_message(f"{command} {holder}-gateway at {time.time() % 1000:.3f}")
        deployment.run_ctl(f"{command} {holder}-gateway")
        time.sleep(delay_s)
    traffic.stop_traffic(1)
    for stream in streams:
        log_message(stream.format_summary())
        numbers = [number for number, _ in stream.arrivals]
        for index in [index for index in range(1, len(numbers)) if numbers[index] <= numbers[index - 1]][:3]:
            log_message(f"  at {stream.arrivals[index][1] % 1000:.3f}: {numbers[max(0, index - 7):index + 6]}")
    error_count = sum(stream.count_order_errors() for stream in streams)
    return error_count == 0, format_result("0 order errors", error_count)


run_test(check_order)
