#!/usr/bin/env python3
"""Sends the frames of a video between two network namespaces, and prints their delays in ms as a JSON list. Needs root.

A frame's delay lasts from sending its last packet until all of its packets have arrived. That of a lost frame is null.
"""

import argparse
import contextlib
import ctypes
import json
import math
import socket
import struct
import time

FRAME_RATE = 30
MAX_PACKET_SIZE = 1150
# WebRTC sends the packets of a frame at this multiple of the mean rate.
PACING_GAIN = 2.5
DRAIN_TIME_S = 2
SO_TIMESTAMPNS = 35
INDEX = struct.Struct("!I")
TIMESPEC = struct.Struct("qq")


def open_socket(namespace: str) -> socket.socket:
    with open(f"/run/netns/{namespace}") as file:
        if ctypes.CDLL(None, use_errno=True).setns(file.fileno(), 0) != 0:
            raise OSError(ctypes.get_errno(), f"cannot enter the network namespace {namespace}")
    result = socket.socket(type=socket.SOCK_DGRAM)
    result.setsockopt(socket.SOL_SOCKET, SO_TIMESTAMPNS, 1)
    result.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 4 << 20)
    return result


def connect_sockets(site: socket.socket, core: socket.socket, core_address: str) -> None:
    core.bind((core_address, 0))
    site.connect(core.getsockname())
    core.settimeout(1)
    for _ in range(10):
        site.send(b"")
        with contextlib.suppress(TimeoutError):
            return core.connect(core.recvfrom(1)[1])
    raise TimeoutError(f"no datagram of the site has reached {core_address} in 10 s")


def read_arrivals(receiver: socket.socket, arrival_times: dict[int, float]) -> None:
    with contextlib.suppress(BlockingIOError):
        while True:
            packet, ((_, _, timestamp),), _, _ = receiver.recvmsg(MAX_PACKET_SIZE, socket.CMSG_SPACE(TIMESPEC.size))
            seconds, nanoseconds = TIMESPEC.unpack(timestamp)
            if packet:
                arrival_times[INDEX.unpack_from(packet)[0]] = seconds + nanoseconds / 1e9


def stream_frames(sender: socket.socket, receiver: socket.socket, mbps: float, duration_s: int) -> list[float | None]:
    frame_size = mbps * 125_000 / FRAME_RATE
    packet_count = math.ceil(frame_size / MAX_PACKET_SIZE)
    padding = bytes(max(int(frame_size / packet_count) - INDEX.size, 0))
    receiver.setblocking(False)
    send_times: list[float] = []
    arrival_times: dict[int, float] = {}
    start_time = time.time()
    for index in range(duration_s * FRAME_RATE * packet_count):
        frame_index, offset = divmod(index, packet_count)
        time.sleep(max(start_time + (frame_index + offset / packet_count / PACING_GAIN) / FRAME_RATE - time.time(), 0))
        send_times.append(time.time())
        sender.send(INDEX.pack(index) + padding)
        read_arrivals(receiver, arrival_times)
    time.sleep(DRAIN_TIME_S)
    read_arrivals(receiver, arrival_times)
    frames = [range(start, start + packet_count) for start in range(0, len(send_times), packet_count)]
    return [1000 * (max(arrival_times[index] for index in frame) - send_times[frame[-1]])
            if all(index in arrival_times for index in frame) else None for frame in frames]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("site_namespace", "core_namespace", "core_address"):
        parser.add_argument(name)
    parser.add_argument("direction", choices=("down", "up"))
    parser.add_argument("mbps", type=float)
    parser.add_argument("duration_s", type=int)
    options = parser.parse_args()
    with open_socket(options.site_namespace) as site, open_socket(options.core_namespace) as core:
        connect_sockets(site, core, options.core_address)
        sender, receiver = (core, site) if options.direction == "down" else (site, core)
        print(json.dumps(stream_frames(sender, receiver, options.mbps, options.duration_s)))


if __name__ == "__main__":
    main()
