#!/usr/bin/python3 -B
"""RADIUS-12, COUNT-9: `down_bytes` is what was sent toward the site, and a site cannot falsify it.

The core sends 11 Mbit/s for 20 s. The site restarts its agent with SIGTERM every 0.93 s. No server or gateway fails.
nftables counts the bytes that arrive on the site's device. The control does not restart the agent.
"""

import json
import os
import signal
import subprocess
import sys
import time

from fixture.provisioning_lab import Lab
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, run_test
from fixture.system import SetupError, wait_until

DURATION_S = 20
RESTART_INTERVAL_S = 0.93
SENDER = """
import socket, sys, time
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
start_time = time.monotonic()
for index in range(1000 * int(sys.argv[2])):
    sender.sendto(bytes(1372), (sys.argv[1], 9999))
    time.sleep(max(0, start_time + index / 1000 - time.monotonic()))
"""
COUNTER_TABLE = (
    "table inet test { chain input { type filter hook prerouting priority -300; "
    'iifname "bond0" udp dport 9999 counter drop; }; }'
)


def check_down_bytes():
    with Lab() as lab:
        topology = lab.read_topology()
        site = topology["sites"][0]
        lab.run_in_namespace(site["namespace"], "nft", "-f", "-", input=COUNTER_TABLE, check=True)

        def start_agent():
            return lab.start_process(
                [PROGRAM_DIRECTORY / "stackbond-agent", "--config", lab.state_directory / "site-0.toml"],
                site["namespace"],
                stderr=subprocess.DEVNULL,
            )

        os.kill(site["pid"], signal.SIGTERM)
        time.sleep(1)
        agent = start_agent()
        wait_until("the new agent has joined", lambda: lab.run_ctl("show", "bundle", "site-0")["epoch"] > 1, 20)
        sender = lab.start_process(
            [sys.executable, "-c", SENDER, site["address"], DURATION_S], topology["core"]["namespace"]
        )
        while not IS_CONTROL and sender.poll() is None:
            time.sleep(RESTART_INTERVAL_S)
            agent.terminate()
            agent.wait()
            agent = start_agent()
        sender.wait()
        time.sleep(5)
        table = json.loads(lab.run_in_namespace(site["namespace"], "nft", "-j", "list", "table", "inet", "test").stdout)
        received_bytes = next(
            item["counter"]["bytes"]
            for entry in table["nftables"]
            if "rule" in entry
            for item in entry["rule"]["expr"]
            if "counter" in item
        )
        if received_bytes < 10_000_000:
            raise SetupError(f"the site received only {received_bytes} bytes")
        down_bytes = lab.run_ctl("subscriber", "usage")["usage"][0]["down_bytes"]
        return down_bytes >= received_bytes, (
            f"expected down_bytes of at least the {received_bytes} bytes that the site "
            f"received, got {down_bytes} ({100 * down_bytes / received_bytes:.0f}%)"
        )


run_test(check_down_bytes)
