#!/usr/bin/python3 -B
"""An oversized request gets a 4xx, and the service continues.

A client without a token sends one chunked request whose trailer field has 70,000 bytes. The control's has 100 bytes.
"""

import socket
import time

from fixture.api_host import start_api
from fixture.radius_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import log_message

TRAILER_SIZE = 100 if IS_CONTROL else 70_000


def send_chunked_request() -> bytes:
    """Returns the status line, which is empty if the connection ends without a response."""
    head = b"PUT /v1/subscribers/farm HTTP/1.1\r\nHost: localhost\r\nTransfer-Encoding: chunked\r\n\r\n"
    with socket.create_connection(("127.0.0.1", 4706), timeout=10) as connection:
        try:
            connection.sendall(head + b"2\r\n{}\r\n0\r\nX-Checksum: " + b"a" * TRAILER_SIZE + b"\r\n\r\n")
            return connection.recv(4096).partition(b"\r\n")[0]
        except OSError:
            return b""


def check_oversized_trailer() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    start_api(group)
    process = group.processes["web-4706"]
    status_line = send_chunked_request()
    time.sleep(0.5)
    log_message(f"response: {status_line!r}; log: {(WORK_DIRECTORY / 'web-4706.log').read_text()[-300:]!r}")
    actual = {"has_4xx": status_line.startswith(b"HTTP/1.1 4"), "exit_status": process.poll()}
    return compare_values({"has_4xx": True, "exit_status": None}, actual)


run_test(check_oversized_trailer)
