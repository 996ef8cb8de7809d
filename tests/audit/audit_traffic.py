"""Sends one numbered UDP stream in each direction between a site and the core, and records what arrives."""

import ctypes
import os
import random
import socket
import struct
import time
from dataclasses import dataclass, field
from pathlib import Path

CLONE_NEWNET = 0x40000000
SO_RCVBUFFORCE = 33
SO_TIMESTAMPNS = 35
SO_MEMINFO = 55
HEADER = struct.Struct("!QI")
PAYLOAD_SIZES = (36, 1472, 172, 1472, 548, 1252, 1472)
DRAIN_S = 4.0


@dataclass
class Stream:
    """The record of one direction. `send_times` is indexed by packet number; all times are Unix times."""

    send_times: list[float] = field(default_factory=list)
    arrival_numbers: list[int] = field(default_factory=list)
    arrival_times: list[float] = field(default_factory=list)
    corrupt_count: int = 0
    wrong_source_count: int = 0
    send_error_count: int = 0
    socket_drop_count: int = 0
    max_send_lag_s: float = 0


@dataclass
class TrafficPlan:
    site_namespace: str
    site_address: str
    core_namespace: str
    core_address: str
    port: int
    packet_rates: dict[str, float]
    start_time: float
    duration_s: float
    seed: int


def open_socket(namespace: str, address: str, port: int) -> socket.socket:
    """Moves the calling process into `namespace` and binds a non-blocking UDP socket there."""
    with (Path("/run/netns") / namespace).open() as file:
        if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), CLONE_NEWNET) != 0:
            raise OSError(ctypes.get_errno(), f"setns {namespace}: {os.strerror(ctypes.get_errno())}")
    udp_socket = socket.socket(socket.AF_INET, socket.SOCK_DGRAM | socket.SOCK_NONBLOCK)
    udp_socket.setsockopt(socket.SOL_SOCKET, SO_RCVBUFFORCE, 128 << 20)
    udp_socket.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    udp_socket.bind((address, port))
    return udp_socket


class Flow:
    """Both ends of one stream. Arrival times are the kernel's, so a late reader does not change them."""

    def __init__(self, sender: socket.socket, receiver: socket.socket, packet_rate: float, seed: str) -> None:
        self.sender = sender
        self.receiver = receiver
        self.source = sender.getsockname()
        self.destination = receiver.getsockname()
        self.packet_rate = packet_rate
        generator = random.Random(seed)
        self.identifier = generator.getrandbits(64)
        self.pattern = generator.randbytes(8192)
        self.stream = Stream()

    def build_payload(self, number: int) -> bytes:
        offset = number % 4093
        length = PAYLOAD_SIZES[number % len(PAYLOAD_SIZES)] - HEADER.size
        return HEADER.pack(self.identifier, number) + self.pattern[offset:offset + length]

    def send_due_packets(self, elapsed_s: float) -> None:
        stream = self.stream
        due_count = int(elapsed_s * self.packet_rate) - len(stream.send_times) - stream.send_error_count
        stream.max_send_lag_s = max(stream.max_send_lag_s, (due_count - 1) / self.packet_rate)
        for _ in range(min(due_count, 64)):
            try:
                send_time = time.time()
                self.sender.sendto(self.build_payload(len(stream.send_times)), self.destination)
                stream.send_times.append(send_time)
            except OSError:
                stream.send_error_count += 1

    def receive_packets(self) -> None:
        stream = self.stream
        while True:
            try:
                payload, control_messages, _, source = self.receiver.recvmsg(2048, 64)
            except BlockingIOError:
                return
            number = int.from_bytes(payload[8:HEADER.size], "big")
            stream.wrong_source_count += source != self.source
            if number >= len(stream.send_times) or payload != self.build_payload(number):
                stream.corrupt_count += 1
                continue
            seconds, nanoseconds = struct.unpack("qq", control_messages[0][2])
            stream.arrival_numbers.append(number)
            stream.arrival_times.append(seconds + nanoseconds / 1e9)


def run_traffic(plan: TrafficPlan) -> dict[str, Stream]:
    """Returns the streams "up" and "down". It changes the network namespace, so call it in a child process."""
    with (open_socket(plan.site_namespace, plan.site_address, plan.port) as site,
          open_socket(plan.core_namespace, plan.core_address, plan.port) as core):
        flows = {"up": Flow(site, core, plan.packet_rates["up"], f"up {plan.seed}"),
                 "down": Flow(core, site, plan.packet_rates["down"], f"down {plan.seed}")}
        while (elapsed_s := time.time() - plan.start_time) < plan.duration_s + DRAIN_S:
            for flow in flows.values():
                if elapsed_s < plan.duration_s:
                    flow.send_due_packets(elapsed_s)
                flow.receive_packets()
            time.sleep(0.002)
        for flow in flows.values():
            flow.receive_packets()
            memory_info = flow.receiver.getsockopt(socket.SOL_SOCKET, SO_MEMINFO, 36)
            flow.stream.socket_drop_count = struct.unpack("9I", memory_info)[8]
        return {direction: flow.stream for direction, flow in flows.items()}
