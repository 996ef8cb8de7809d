#!/usr/bin/python3 -B
"""RADIUS-3, RADIUS-10, LEDGER-3: after a restore with running servers, subscribers must still follow RADIUS.

After the backup, a CoA lowers farm's rate for one session, and RADIUS rejects mill. RADIUS accepts mill again while the
ledger is lost. With --control, the backup is taken after the CoA and the rejection.
"""

import hashlib
import hmac
import socket
import threading
import time

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import poll_until, run_command, wait_until

SECRET = b"a-shared-secret-for-this-script"
# Mikrotik-Rate-Limit = "20M/100M".
RATE_ATTRIBUTE = bytes([26, 16]) + (14988).to_bytes(4, "big") + bytes([8, 10]) + b"20M/100M"
# The service asks about a rejected subscriber every minute.
ANSWER_TIMEOUT_S = 90


def serve_radius(rejected_names: set[str], answer_log: list[tuple[str, bool]]) -> None:
    server = socket.socket(socket.AF_INET, socket.SOCK_DGRAM)
    server.bind(("10.0.0.9", 1812))
    while True:
        request, address = server.recvfrom(4096)
        offset, name = 20, ""
        while offset < len(request):
            if request[offset] == 1:
                name = request[offset + 2:offset + request[offset + 1]].decode()
            offset += request[offset + 1]
        is_accepted = name not in rejected_names
        answer_log.append((name, is_accepted))
        attributes = RATE_ATTRIBUTE if is_accepted else b""
        header = bytes([2 if is_accepted else 3, request[1]]) + (38 + len(attributes)).to_bytes(2, "big")
        digest = hmac.new(SECRET, header + request[4:20] + bytes([80, 18]) + bytes(16) + attributes, "md5").digest()
        attributes = bytes([80, 18]) + digest + attributes
        server.sendto(header + hashlib.md5(header + request[4:20] + attributes + SECRET).digest() + attributes, address)


def check_promise() -> tuple[bool, str]:
    rejected_names: set[str] = set()
    answer_log: list[tuple[str, bool]] = []
    (WORK_DIRECTORY / "radius.secret").write_bytes(SECRET + b"\n")
    group = Group(WORK_DIRECTORY)
    group.plan_suffix = """[radius]
        hosts = ["core-1"]
        authorization_servers = ["10.0.0.9:1812"]
        coa_clients = ["10.0.0.9"]
        secret_file = "radius.secret"
        nas_address = "10.0.0.1"
        """
    group.create_ledger({1: ["ledger", "server", "gateway"], 2: ["ledger", "server"], 3: ["ledger"]})
    threading.Thread(target=serve_radius, args=(rejected_names, answer_log), daemon=True).start()
    group.run_ctl("pool add 100.64.0.0/16")
    group.start_data_plane()
    group.start_services("radius", 1)
    for name in ("farm", "mill"):
        group.add_subscriber(name)
        group.start_site(name)
    group.wait_for_traffic("farm", "mill")

    def read_setting(name: str, key: str) -> object:
        return group.read_subscribers()[name][key]

    def restart_agent(name: str) -> None:
        group.stop_services(f"agent-{name}")
        group.start_agent(name)

    wait_until(
        "both have RADIUS's rate", lambda: read_setting("farm", "down_mbps") == read_setting("mill", "down_mbps") == 100
    )
    time.sleep(3)
    group.run_ctl("ledger backup backup")
    run_command(
        """echo 'User-Name = farm, Mikrotik-Rate-Limit = "1M/5M", Message-Authenticator = 0x00,"""
        f""" Packet-Src-IP-Address = 10.0.0.9' | radclient -S {WORK_DIRECTORY}/radius.secret 10.0.0.1 coa"""
    )
    rejected_names.add("mill")
    restart_agent("mill")
    wait_until(
        "the CoA and the rejection apply",
        lambda: read_setting("farm", "down_mbps") == 5 and read_setting("mill", "suspended"),
    )
    time.sleep(1)
    if IS_CONTROL:
        group.run_ctl("ledger backup backup")
    group.erase_ledger()
    rejected_names.clear()
    answer_log.clear()
    print("restore:", group.run_ctl("ledger restore backup"))
    time.sleep(3)
    group.wait_for_traffic("farm")
    # This ends the session for which the CoA lasts.
    restart_agent("farm")
    group.wait_for_traffic("farm")

    def read_result() -> dict[str, object]:
        return {
            "farm down_mbps": read_setting("farm", "down_mbps"),
            "mill suspended": read_setting("mill", "suspended"),
        }

    expected = {"farm down_mbps": 100, "mill suspended": False}
    poll_until(lambda: read_result() == expected, ANSWER_TIMEOUT_S, interval_s=1)
    print("answers since the restore (name, is_accepted):", answer_log)
    print("radius show mill:", group.run_ctl("radius show mill"))
    print("radius errors:", group.run_ctl("radius errors"))
    return read_result() == expected, f"expected {expected}, got {read_result()}"


run_test(check_promise)
