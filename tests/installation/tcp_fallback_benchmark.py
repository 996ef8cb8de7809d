"""Measures a transfer and a call over two shaped uplinks, with UDP blocked on neither, one or both.

Usage: STACKBOND_PACKAGE_DIRECTORY=build/packages STACKBOND_VERBOSE=1 tcp_fallback_benchmark.py
"""

import contextlib
import fcntl
import itertools
import json
import multiprocessing
import os
import random
import re
import select
import struct
import time
from collections import deque

from deployment_fixture import run_tests
from tcp_fallback_test import TcpFallbackTest
from virtual_network import INTERNET_ADDRESS, Host

TUNSETIFF = 0x400454CA
IFF_TUN_NO_PI = 0x1001
BYTES_PER_SECOND = 25e6 / 8
MAX_QUEUE_DELAY_S = 0.3
# The first uplink is the faster one, and the only one that loses packets.
ONE_WAY_DELAYS_S = (0.01, 0.025)
DURATION_S = 15


def open_tun_device(host: Host, name: str) -> int:
    descriptor = host.call_in_network(lambda: os.open("/dev/net/tun", os.O_RDWR))
    fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", name.encode(), IFF_TUN_NO_PI))
    return descriptor


def shape_packets(source: int, destination: int, delay_s: float, loss_fraction: float) -> None:
    queue: deque[tuple[float, bytes]] = deque()
    idle_time = 0.0
    generator = random.Random(source)
    while True:
        if select.select([source], [], [], max(queue[0][0] - time.monotonic(), 0) if queue else None)[0]:
            packet, now = os.read(source, 2000), time.monotonic()
            if idle_time - now < MAX_QUEUE_DELAY_S and generator.random() >= loss_fraction:
                idle_time = max(idle_time, now) + len(packet) / BYTES_PER_SECOND
                queue.append((idle_time + delay_s, packet))
        while queue and queue[0][0] <= time.monotonic():
            # The write fails while the interface is down.
            with contextlib.suppress(OSError):
                os.write(destination, queue.popleft()[1])


class TcpFallbackBenchmark(TcpFallbackTest):
    ports = itertools.count(5201)

    def shape_uplink(self, index: int, loss_fraction: float) -> None:
        self.site.run_script(f"ip link delete wan{index}")
        ends = open_tun_device(self.site, f"wan{index}"), open_tun_device(self.internet, f"site-wan{index}")
        for host, name, number in (self.site, f"wan{index}", 2), (self.internet, f"site-wan{index}", 1):
            host.run_script(f"ip link set {name} up; ip address add 172.16.{2 + index}.{number}/24 dev {name}")
        self.site.run_script(f"ip route add default dev wan{index} metric {100 + index}")
        for source, destination in ends, reversed(ends):
            process = multiprocessing.Process(target=shape_packets,
                                              args=(source, destination, ONE_WAY_DELAYS_S[index], loss_fraction))
            process.start()
            self.addCleanup(process.kill)

    def measure_transfer(self, options: str) -> str:
        # A restart of the agent can leave the previous server waiting for the end of its test.
        port = next(self.ports)
        self.internet.run_script(f"iperf3 --server --daemon --port {port}; sleep 0.2")
        output = self.site.run_script(f"""
            iperf3 -c {INTERNET_ADDRESS} -p {port} -C cubic --omit 5 -t {DURATION_S} --json {options} > transfer.json &
            sleep 5; ping -i 0.02 -s 172 -w {DURATION_S} {INTERNET_ADDRESS}; wait""")
        times_ms = sorted(map(float, re.findall(r"time=(\S+)", output)))
        transfer = json.loads((self.site.home / "transfer.json").read_text())
        self.assertIsNone(transfer.get("error"))
        mbps = transfer["end"]["sum_received"]["bits_per_second"] / 1e6
        p50, p99 = (times_ms[int(fraction * len(times_ms))] for fraction in (0.5, 0.99))
        return f"{mbps:.1f} Mbit/s, call p50 {p50:.0f} ms, p99 {p99:.0f} ms"

    def run_cases(self, loss_fraction: float) -> None:
        self.shape_uplink(0, loss_fraction)
        self.shape_uplink(1, 0)
        self.deploy_group()
        for tcp_count in range(3):
            self.block_udp(*[f"iifname site-wan{index}" for index in range(tcp_count)])
            self.site.run_script("systemctl restart stackbond-agent")
            self.wait_for_transports(*["tcp"] * tcp_count, *["udp"] * (2 - tcp_count))
            print(f"loss {loss_fraction}: down {self.measure_transfer('--reverse')}; up {self.measure_transfer('')}")

    def test_without_loss(self) -> None:
        self.run_cases(0)

    def test_with_loss(self) -> None:
        self.run_cases(0.01)


if __name__ == "__main__":
    run_tests()
