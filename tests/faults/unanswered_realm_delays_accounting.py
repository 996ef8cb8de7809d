#!/usr/bin/python3 -B
"""RADIUS-6, BUGS.md H7: subscribers whose records get no response do not delay the records of the others.

2,000 sites are connected, with interim_interval_s = 10, so 200 of the documented 1,000 updates per second are due. The
server stops responding to the records of 600 subscribers, as a proxy does when their realm's home server fails
(RFC 2866, section 4.1). With --control it responds to all.
"""

import subprocess
import time
import tomllib
from pathlib import Path

from fixture.lab import UNUSED_TRAFFIC, make_lab_command
from fixture.radius_group import SECRET, RadiusServer
from fixture.runner import IS_CONTROL, PROGRAM_DIRECTORY, WORK_DIRECTORY, format_result, run_test
from fixture.system import enter_namespace, log_message, measure_time_until, run_command, try_command, wait_until

SCENARIO = """seed = 1
duration_s = 280
warmup_s = 6
servers = { count = 2, max_bundles = 4000 }
groups.rural = { count = 2000, channels = ["dsl", "dsl"], dial_window_s = 5 }
[profiles]
dsl = { down_mbps = 25, up_mbps = 5, delay_ms = 10, jitter_ms = 0, loss_percent = 0, queue_ms = 60, mtu_bytes = 1500 }
"""
CONNECTOR_CONFIG = """version = 1
name = "radius-1"
group_key_file = "{group_key_file}"
accounting_servers = ["127.0.0.1:1813"]
secret_file = "radius.secret"
nas_address = "127.0.0.1"
interim_interval_s = 10
ledger.endpoints = {ledger[endpoints]}
"""


def check_stop_delay():
    directory = WORK_DIRECTORY / "lab"
    (WORK_DIRECTORY / "scenario.toml").write_text(SCENARIO + UNUSED_TRAFFIC)
    subprocess.Popen(make_lab_command(directory, "run", WORK_DIRECTORY / "scenario.toml"), stderr=subprocess.DEVNULL)
    ctl_command = f"{PROGRAM_DIRECTORY}/stackbondctl --config {directory}/ctl.toml"
    wait_until("all sites have joined", lambda: "2000 active" in try_command(f"{ctl_command} status").stdout, 60, 1)
    config = tomllib.loads((directory / "ctl.toml").read_text())
    (directory / "radius.secret").write_bytes(SECRET)
    (directory / "radius.toml").write_text(CONNECTOR_CONFIG.format(**config))
    Path("/run/netns/management").symlink_to(config["network_namespace"])
    with enter_namespace("management"):
        server = RadiusServer("127.0.0.1")
        subprocess.Popen([PROGRAM_DIRECTORY / "stackbond-radius", "--config", directory / "radius.toml"])
    wait_until("every session has started", lambda: len(server.records) > 2000)
    server.accept_record = lambda record: IS_CONTROL or int(record["name"].removeprefix("site-")) % 10 >= 3
    time.sleep(20)
    record_count = len(server.records)
    time.sleep(30)
    log_message(f"the others' records per second: {(len(server.records) - record_count) / 30:.0f}")
    name = "site-1999"
    run_command(f"{ctl_command} subscriber suspend {name}")
    delay_s = measure_time_until(lambda: server.list_records(name, "Stop"), 90, interval_s=0.5)
    return delay_s is not None and delay_s < 10, format_result("another subscriber's Stop within 10 s", delay_s)


run_test(check_stop_delay)
