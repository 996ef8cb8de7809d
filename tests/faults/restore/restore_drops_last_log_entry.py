#!/usr/bin/python3 -B
"""LEDGER-3: a restore keeps a confirmed change that only the log of the remaining member has.

An API token is revoked. Member 1 gets the disk that a power failure leaves just after it has stored that entry: its
database and its commit index are older. The other members lose their disks. With --control, power fails 1 s later.
"""

import shutil
import struct
import time
from functools import partial
from pathlib import Path

from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_cases
from fixture.system import SetupError, wait_until

TOKEN_NAME = "leaked"


def erase_later_records(path: Path, match_offset: int, is_write_torn: bool) -> None:
    """Zeroes the log segment `path` after the record at `match_offset`."""
    content = path.read_bytes()
    offset = 0
    while offset <= match_offset:
        (record_size,) = struct.unpack_from("<I", content, offset)
        offset += 8 + (record_size + 7) // 8 * 8
    torn_frame = struct.pack("<Q", 2048) + b"x" * 600 if is_write_torn else b""
    with path.open("r+b") as file:
        file.truncate(offset)
        file.seek(offset)
        file.write(torn_frame)
        file.truncate(len(content))


def check_revocation(is_write_torn: bool) -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger"], 3: ["ledger"]})
    group.run_ctl(f"api-token add {TOKEN_NAME} --role admin")
    group.run_ctl("ledger backup backup")
    database_path = group.get_disk(1) / "current/member/snap/db"
    (log_path,) = (group.get_disk(1) / "current/member/wal").glob("*.wal")

    def find_last_match() -> int:
        with log_path.open("rb") as file:
            return file.read(4 << 20).rfind(TOKEN_NAME.encode())

    wait_until("member 1 has stored the token", lambda: find_last_match() >= 0)
    group.stop_services("ledger-1")
    shutil.copy(database_path, group.directory / "earlier.db")
    initial_offset = find_last_match()
    # Member 1 then is part of every quorum.
    group.start_services("ledger", 1)
    group.wait_for_voters()
    group.stop_services("ledger-3")
    group.run_ctl(f"--timeout 30 api-token remove {TOKEN_NAME}")
    if IS_CONTROL:
        time.sleep(1)
    group.stop_services("ledger-1", "ledger-2")
    if find_last_match() == initial_offset:
        raise SetupError("the log of member 1 lacks the revocation")
    if not IS_CONTROL:
        erase_later_records(log_path, find_last_match(), is_write_torn)
        shutil.copy(group.directory / "earlier.db", database_path)
    for host_id in (2, 3):
        shutil.rmtree(group.get_disk(host_id))
    group.start_services("ledger")
    group.run_ctl("--timeout 30 ledger restore backup")
    return compare_values([], [row["name"] for row in group.run_ctl("api-token list")["tokens"]])


CASES = {
    "restore_drops_last_log_entry": partial(check_revocation, is_write_torn=False),
    "restore_drops_entry_before_torn_write": partial(check_revocation, is_write_torn=True),
}
run_cases(CASES)
