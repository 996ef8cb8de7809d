#!/usr/bin/python3 -B
"""Connections that have not authenticated lock nobody out of the metrics or the health checks (SEC-7).

300 connections without the token each send one request with many ranges, and then stay silent and read nothing. With
--control the requests have no Range header.
"""

import contextlib
import time

from fixture.input_lab import Lab
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError, read_resident_mib

CONNECTION_COUNT = 300
CHECK_COUNT = 10


def check_promise():
    with Lab(server_count=3, site_count=1) as lab, contextlib.ExitStack() as connections:
        if lab.request_status(0, "/healthz") != 200:
            raise SetupError("/healthz does not answer with 200 before the test")
        pid = lab.topology["servers"][0]["pid"]
        initial_mib = read_resident_mib(pid)
        range_header = "" if IS_CONTROL else "Range: bytes=" + 4000 * "-," + "-\r\n"
        for _ in range(CONNECTION_COUNT):
            with contextlib.suppress(OSError):
                connection = connections.enter_context(lab.open_monitoring_connection(0, receive_buffer_size=4096))
                connection.sendall(f"GET /healthz HTTP/1.1\r\n{range_header}\r\n".encode())
            time.sleep(0.005)
        statuses = []
        for _ in range(CHECK_COUNT):
            time.sleep(0.4)
            statuses.append(lab.request_status(0, "/healthz"))
        print(
            f"results: {statuses}\nresident memory: {initial_mib:.0f} MiB before, {read_resident_mib(pid):.0f} MiB now"
        )
        return (
            statuses.count(200) == CHECK_COUNT,
            f"expected {CHECK_COUNT} of {CHECK_COUNT} health checks with the token to get 200, got "
            f"{statuses.count(200)}",
        )


run_test(check_promise)
