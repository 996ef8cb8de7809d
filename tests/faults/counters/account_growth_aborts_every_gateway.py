#!/usr/bin/python3 -B
"""No gateway crashes, and a site keeps its service, after many handovers and a few restores.

Existing customers are imported with consecutive addresses, so 510 consecutive ids share a shard. They are offline, and
get packets from the Internet. The shard's holder is drained again and again. Whenever the accounts of those ids have
grown by GROWTH_BYTES, the ledger is restored from a new backup. --control leaves out the restores.
"""

import base64
import json
import multiprocessing
import os
import signal
import subprocess
import time
import tomllib

from fixture.audit_faults import Fault, restore_ledger
from fixture.audit_group import AuditGroup, Site
from fixture.routed_group import INTERNET_ADDRESS
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, format_result, run_test
from fixture.system import log_message, open_udp_socket, poll_until, run_command, wait_until

ADDRESSES = [f"100.64.{1 + index // 250}.{1 + index % 250}" for index in range(510)]
GROWTH_BYTES = 300_000
MAX_DURATION_S = 180


def send_packets(udp_socket):
    while True:
        for address in ADDRESSES:
            try:
                udp_socket.sendto(bytes(32), (address, 9))
            except OSError:
                pass
        time.sleep(0.02)


def read_largest_record_size(group):
    """Returns the size of the ledger's largest account record, which only paces the restores."""
    directory = group.get_directory("core-1")
    ledger = tomllib.loads((directory / "ctl.toml").read_text())["ledger"]
    options = {"cacert": ledger["ca_file"], "cert": ledger["certificate_file"], "key": ledger["key_file"]}
    command = ["etcdctl", "--endpoints", "https://10.0.0.1:2379"]
    command += [f"--{option}={directory / path}" for option, path in options.items()]
    output = run_command([*command, "get", "--prefix", "/stackbond/v1/accounts/", "-w", "json"], "operator")
    return max((len(row["value"]) * 3 // 4 for row in json.loads(output).get("kvs", [])), default=0)


def find_holder(group):
    rows = (group.try_query("show gateways") or {}).get("gateways", [])
    return next((row["name"] for row in rows if 1 in (row["shards"] or [])), None)


def list_aborts(group):
    return [text for text in group.manager.unexpected_exits if f"with {-signal.SIGABRT}" in text]


def check_promise() -> tuple[bool, str]:
    start_time = time.monotonic()
    group = AuditGroup()
    group.start_sites_and_group([Site("site-0", ("dsl",), 0)], seed=1)
    group.manager.stop_services("*/radius", signal.SIGTERM)
    keys = (base64.b64encode(os.urandom(31) + bytes(1)).decode() for _ in ADDRESSES)
    rows = [f"customer-{index},{key},{address}\n" for index, (key, address) in enumerate(zip(keys, ADDRESSES))]
    (WORK_DIRECTORY / "customers.csv").write_text("name,public_key,address\n" + "".join(rows))
    group.run_ctl(f"subscriber import {WORK_DIRECTORY}/customers.csv")
    udp_socket = open_udp_socket("internet", INTERNET_ADDRESS)
    multiprocessing.get_context("fork").Process(target=send_packets, args=(udp_socket,), daemon=True).start()
    drain_count = restore_count = restored_size = 0
    while time.monotonic() < start_time + MAX_DURATION_S and not list_aborts(group):
        if holder := poll_until(lambda: find_holder(group), 5):
            group.try_ctl(f"--timeout 3 drain {holder}")
            group.try_ctl(f"--timeout 3 undrain {holder}")
            drain_count += 1
        size = read_largest_record_size(group)
        if size >= restored_size + GROWTH_BYTES and restore_count < 3 and not IS_CONTROL:
            log_message(f"restoring after {drain_count} drains, with an account record of {size} bytes")
            (WORK_DIRECTORY / "backup").unlink(missing_ok=True)
            group.run_ctl(f"ledger backup {WORK_DIRECTORY}/backup")
            restore_ledger(group, Fault("restore", "core-1,core-2,core-3", 0))
            wait_until("the site has service after the restore", lambda: group.can_ping("site-0"))
            restore_count, restored_size = restore_count + 1, size
    time.sleep(15)
    answered_count = 0
    for _ in range(10):
        answered_count += group.can_ping("site-0")
        time.sleep(0.2)
    log_message(f"{drain_count} drains, {restore_count} restores, a record of {read_largest_record_size(group)} bytes")
    failure = subprocess.getoutput(f"grep -h -o 'check failed.*' {WORK_DIRECTORY}/core-*.gateway.log | tail -n 1")
    return not list_aborts(group) and answered_count == 10, format_result(
        "0 aborted gateways, and 10 answered pings 15 s later",
        f"{len(list_aborts(group))} and {answered_count} {failure}",
    )


run_test(check_promise)
