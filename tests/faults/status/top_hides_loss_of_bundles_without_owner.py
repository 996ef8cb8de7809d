#!/usr/bin/python3 -B
"""MON-5 and docs/troubleshooting.md: `top --sort lost` shows who loses packets now, and `show loss` names the bundles.

The core sends 500 packets per second to a site while every server is paused, so the gateway counts them as lost with
the reason `no_owner`. The script compares that counter's rate with `top`. The control pauses nothing.
"""

import os
import signal
import sys
import time

from fixture.provisioning_lab import Lab
from fixture.runner import IS_CONTROL, run_test
from fixture.system import wait_until

SENDER = """
import socket, sys, time
sender = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
start_time = time.monotonic()
for index in range(500 * 90):
    sender.sendto(bytes(200), (sys.argv[1], 9999))
    time.sleep(max(0, start_time + index / 500 - time.monotonic()))
"""


def check_top():
    with Lab(site_count=2) as lab:
        topology = lab.read_topology()
        lab.start_process(
            [sys.executable, "-c", SENDER, topology["sites"][0]["address"]], topology["core"]["namespace"]
        )

        def read_lost_count():
            return lab.run_ctl("show", "bundle", "site-0")["down"]["lost_packets"]

        time.sleep(2)
        if not IS_CONTROL:
            for server in topology["servers"]:
                os.kill(server["pid"], signal.SIGSTOP)
            wait_until("site-0 loses packets", lambda: read_lost_count() > 0, 30)
        start_time, first_count = time.monotonic(), read_lost_count()
        activity = lab.run_ctl("top", "--sort", "lost", "--once")
        duration_s = time.monotonic() - start_time
        lost_rate = (read_lost_count() - first_count) / duration_s
        print(lab.try_ctl("top", "--sort", "lost", "--once").stdout, lab.try_ctl("show", "loss").stdout, sep="\n")
        top_names = [row["name"] for row in activity["bundles"] if row["lost_pps"] > 0]
        loss_names = [row["name"] for row in lab.run_ctl("show", "loss")["bundles"] if row["lost_packets"] > 0]
        expected_names = ["site-0"] if lost_rate > 0 else []
        is_promise_kept = top_names == loss_names == expected_names and activity["total"]["lost_pps"] >= lost_rate / 2
        return is_promise_kept, (
            f"expected about {lost_rate:.0f} packets/s lost in top and the names {expected_names}, got "
            f"{activity['total']['lost_pps']} for {activity['measured_shards']} of {activity['total_shards']} shards, "
            f"the names {top_names} in top and {loss_names} in show loss"
        )


run_test(check_top)
