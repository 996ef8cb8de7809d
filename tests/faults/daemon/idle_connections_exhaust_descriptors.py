#!/usr/bin/python3 -B
"""Silent connections lock nobody out of management or the health checks (SEC-7).

A server with an open file limit of 1,024 gets 1,100 silent connections on its management port. With --control the limit
is 4,096.
"""

import contextlib
import resource
import socket
import time

from fixture.input_lab import Lab
from fixture.runner import IS_CONTROL, run_test
from fixture.system import open_socket, read_cpu_seconds

CONNECTION_COUNT = 1100


def check_promise():
    resource.setrlimit(resource.RLIMIT_NOFILE, (4096, resource.getrlimit(resource.RLIMIT_NOFILE)[1]))
    limit = 4096 if IS_CONTROL else 1024
    with Lab(server_count=3, site_count=1) as lab, contextlib.ExitStack() as connections:
        server = lab.restart_server(0, ["prlimit", f"--nofile={limit}:{limit}"])
        for _ in range(CONNECTION_COUNT):
            connection = connections.enter_context(open_socket(lab.topology["core"]["namespace"], socket.SOCK_STREAM))
            connection.connect(("10.0.0.1", 4701))
        time.sleep(1)
        start_time, initial_cpu_s = time.monotonic(), read_cpu_seconds(server.pid)
        status = lab.request_status(0, "/healthz")
        state = next(row["state"] for row in lab.query_json("show", "servers")["servers"] if row["name"] == "server-0")
        cpu_percent = 100 * (read_cpu_seconds(server.pid) - initial_cpu_s) / (time.monotonic() - start_time)
        print(f"the server used {cpu_percent:.0f}% of a CPU")
        return (
            (status, state) == (200, "ready"),
            f"expected 200 from /healthz and the state ready in `show servers`, got {status} and {state}",
        )


run_test(check_promise)
