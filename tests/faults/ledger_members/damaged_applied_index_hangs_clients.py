#!/usr/bin/python3 -B
"""LEDGER-7: a member with a damaged disk catches up before it serves clients.

While member 3 is stopped, one bit changes in the consistent_index of its database. It starts again, and the operator
suspends a subscriber and imports 600. Then `subscriber list` runs 20 times.
With --control, no bit changes.
"""

import json
import signal
import time
from collections import Counter

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import wait_until


def flip_index_bit(database: bytes) -> bytes:
    """Changes bit 9 of the value in the current page, and in the free pages that have earlier copies of it."""
    first, *others = database.split(b"consistent_index")
    return b"consistent_index".join([first, *(part[:6] + bytes([part[6] ^ 2]) + part[7:] for part in others)])


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"], 2: ["ledger"], 3: ["ledger"]})
    group.run_ctl("pool add 100.64.0.0/16")
    group.start_data_plane()
    key = group.add_subscriber("farm")["public_key"]
    (WORK_DIRECTORY / "import.csv").write_text("name,public_key\n" + "".join(f"s{row},{key}\n" for row in range(600)))
    group.stop_services("ledger-3", signal_number=signal.SIGTERM)
    if not IS_CONTROL:
        path = group.get_disk(3) / "current/member/snap/db"
        path.write_bytes(flip_index_bit(path.read_bytes()))
    group.start_services("ledger", 3)
    time.sleep(10)
    group.wait_for_voters()
    for command in "subscriber suspend farm", "subscriber import import.csv":
        wait_until(command, lambda: group.try_ctl(f"--timeout 3 {command}").returncode == 0, 60)
    time.sleep(20)
    answers = []
    for _ in range(20):
        result = group.try_ctl("--timeout 2 subscriber list")
        rows = json.loads(result.stdout)["subscribers"] if result.returncode == 0 else []
        answers.append(next((f"suspended={row['suspended']}" for row in rows if row["name"] == "farm"), "timeout"))
    print("ledger status:", group.list_states(), group.try_ctl("ledger status").stderr)
    return compare_values({"suspended=True": 20}, dict(Counter(answers)))


run_test(check_promise)
