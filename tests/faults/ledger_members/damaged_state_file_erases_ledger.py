#!/usr/bin/python3 -B
"""LEDGER-7: a member that starts with a damaged disk must catch up, and the other members must keep their data.

One bit of the generation in member 3's supervisor.state changes from 0 to 1 while it is stopped. With --control, no bit
changes.
"""

import signal
import time
from pathlib import Path

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import SetupError, poll_until


def set_one_bit(path: Path) -> None:
    data = bytearray(path.read_bytes())
    # DiskState.cluster and Cluster.generation both have the field number 1, so the varint begins at offset 3.
    if data[0] != 0x0A or data[2] != 0x08:
        raise SetupError(f"unexpected layout of {path}: {data.hex()}")
    offset, mask = next((offset, 1 << bit) for offset in (3, 4, 5) for bit in range(7) if not data[offset] & 1 << bit)
    data[offset] |= mask
    path.write_bytes(data)


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"], 2: ["ledger", "server"], 3: ["ledger"]})
    group.run_ctl("pool add 100.64.0.0/16")
    group.add_subscriber("farm")
    group.start_data_plane()
    group.stop_services("ledger-3", signal_number=signal.SIGTERM)
    if not IS_CONTROL:
        set_one_bit(group.get_disk(3) / "current/supervisor.state")
    group.start_services("ledger", 3)
    time.sleep(5)
    poll_until(lambda: group.list_states() == ["voter"] * 3, 40)
    states = group.list_states()
    discarded = [str(path.relative_to(WORK_DIRECTORY)) for path in sorted(WORK_DIRECTORY.glob("disk-[12]/replaced-*"))]
    has_quorum = group.try_ctl("subscriber list").returncode == 0
    return has_quorum and not discarded, (
        f"expected a quorum and no healthy disk discarded, got {'a' if has_quorum else 'no'} quorum, the states "
        f"{states} "
        f"and the discarded data {discarded}"
    )


run_test(check_promise)
