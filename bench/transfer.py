#!/usr/bin/env python3
"""Transfers 1 MB over a new TCP connection. `run` prints the seconds that it took, including the handshake."""

import argparse
import socket
import time

PORT = 5202
TRANSFER_SIZE = 1_000_000


def transfer(connection: socket.socket, is_sender: bool) -> None:
    """Returns when the receiver has all bytes, which it signals by closing the connection."""
    with connection:
        if is_sender:
            connection.sendall(bytes(TRANSFER_SIZE))
            connection.recv(1)
        elif len(connection.recv(TRANSFER_SIZE, socket.MSG_WAITALL)) != TRANSFER_SIZE:
            raise ConnectionError(f"the connection ended before {TRANSFER_SIZE} bytes had arrived")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("mode", choices=["serve", "run"])
    parser.add_argument("address")
    parser.add_argument("congestion_control")
    parser.add_argument("direction", choices=["down", "up"])
    arguments = parser.parse_args()
    endpoint = socket.socket()
    option = socket.TCP_CONGESTION  # type: ignore[attr-defined]
    endpoint.setsockopt(socket.IPPROTO_TCP, option, arguments.congestion_control.encode())
    if arguments.mode == "serve":
        endpoint.bind((arguments.address, PORT))
        endpoint.listen()
        while True:
            transfer(endpoint.accept()[0], arguments.direction == "down")
    start_time = time.monotonic()
    endpoint.connect((arguments.address, PORT))
    transfer(endpoint, arguments.direction == "up")
    print(time.monotonic() - start_time)


if __name__ == "__main__":
    main()
