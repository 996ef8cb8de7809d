#!/usr/bin/python3 -B
"""LEDGER-7, LEDGER-18: a member whose database skips the log's entries catches up, also after a restart of all members.

While all members are stopped, one bit changes in the consistent_index of member 3's database.
With --control, no bit changes.
"""

import signal
import time

from fixture.ledger_group import Group
from fixture.restore import ALL_ROLES
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import poll_until


def flip_index_bit(database: bytes) -> bytes:
    """Changes bit 16 of the value in the current page, and in the free pages that have earlier copies of it."""
    first, *others = database.split(b"consistent_index")
    return b"consistent_index".join([first, *(part[:5] + bytes([part[5] ^ 1]) + part[6:] for part in others)])


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ALL_ROLES, 2: ["ledger"], 3: ["ledger"]})
    group.run_ctl("pool add 100.64.0.0/16")
    time.sleep(1)
    group.stop_services("ledger-1", "ledger-2", "ledger-3", signal_number=signal.SIGTERM)
    if not IS_CONTROL:
        path = group.get_disk(3) / "current/member/snap/db"
        path.write_bytes(flip_index_bit(path.read_bytes()))
    group.start_services("ledger")
    is_replaced = poll_until(lambda: any(group.get_disk(3).glob("replaced-*")), 20)
    return compare_values(not IS_CONTROL, is_replaced)


run_test(check_promise)
