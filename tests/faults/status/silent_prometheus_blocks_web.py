#!/usr/bin/python3 -B
"""A Prometheus that never answers makes only the history fail. --control sends no history request."""

import socket
import subprocess
import time

from fixture.provisioning_lab import Lab
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import open_socket, try_command, wait_until


def check_metrics():
    with Lab() as lab:
        namespace = lab.management_namespace
        lab.run_in_namespace(namespace, "ip", "link", "set", "lo", "up")
        prometheus = open_socket(namespace, socket.SOCK_STREAM)
        prometheus.bind(("127.0.0.1", 9090))
        prometheus.listen(64)
        lab.start_process(lab.make_ctl_command("web"), namespace, stderr=subprocess.DEVNULL)

        def fetch_path(path):
            return try_command(["curl", "-sf", "-m", 5, f"127.0.0.1:4706/{path}"], namespace).returncode == 0

        wait_until("web has the subscribers", lambda: fetch_path("v1/sites/1"))
        for _ in range(0 if IS_CONTROL else 22):
            url = "127.0.0.1:4706/v1/sites/1/history?from=1h&to=now"
            lab.start_process(["curl", "-s", url], namespace, stdout=subprocess.DEVNULL)
        time.sleep(1)
        return compare_values({"/metrics answers": True}, {"/metrics answers": fetch_path("metrics")})


run_test(check_metrics)
