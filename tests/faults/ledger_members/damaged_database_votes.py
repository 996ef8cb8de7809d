#!/usr/bin/python3 -B
"""LEDGER-7, LEDGER-1: a member whose database is damaged must catch up before it votes or answers.

While member 3 is stopped, one bit of a subscriber's address changes in its member/snap/db. With --control, none does.
"""

import collections
import ipaddress
import signal
import time
from pathlib import Path

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import SetupError


def flip_address_bit(path: Path, address: str) -> None:
    """Changes the lowest bit of `address` in the BundleRecord of the subscriber farm."""
    data = bytearray(path.read_bytes())
    # The tag of BundleRecord.ipv4_address, which follows the name and the public key of 32 bytes.
    field = b"\x1d" + ipaddress.IPv4Address(address).packed[::-1]
    offset = data.find(b"\x0a\x04farm\x12\x20")
    if offset < 0:
        raise SetupError(f"{path} has no record of farm")
    # The database may also have stale copies of the page.
    while offset >= 0:
        if data[offset + 40:offset + 45] == field:
            data[offset + 41] ^= 1
        offset = data.find(b"\x0a\x04farm\x12\x20", offset + 1)
    path.write_bytes(data)


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"], 2: ["ledger"], 3: ["ledger"]})
    group.run_ctl("pool add 100.64.0.0/16")
    address = group.add_subscriber("farm", "--address 100.64.0.2")["address"]
    group.add_subscriber("mill", "--address 100.64.0.3")
    time.sleep(1)
    group.stop_services("ledger-3", signal_number=signal.SIGTERM)
    if not IS_CONTROL:
        flip_address_bit(group.get_disk(3) / "current/member/snap/db", address)
    group.start_services("ledger", 3)
    group.wait_for_voters()
    time.sleep(10)
    print("states:", group.list_states(), "warnings:", repr(group.try_ctl("ledger status").stderr))
    answers = collections.Counter(group.read_subscribers()["farm"]["address"] for _ in range(45))
    return set(answers) == {address}, (
        f"expected farm's address {address} in 45 runs of `subscriber list` (mill has 100.64.0.3), got {dict(answers)}"
    )


run_test(check_promise)
