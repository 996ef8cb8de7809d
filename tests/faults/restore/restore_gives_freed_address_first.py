#!/usr/bin/python3 -B
"""SUB-10: a freed address must be given out last, also after a restore with running servers.

With --control, the ledger is not lost and not restored.
"""

import time

from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, run_test
from fixture.system import wait_until


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger"], 3: ["ledger"]}, "100.64.0.0/24 --shards 1")
    freed_address = group.add_subscriber("former")["address"]
    group.add_subscriber("farm")
    group.start_data_plane()
    group.run_ctl("subscriber remove former")
    time.sleep(148)
    wait_until("the quarantine has ended", lambda: not group.read_subscribers("--all")["former"]["quarantined"])
    group.run_ctl("ledger backup backup")
    if not IS_CONTROL:
        group.erase_ledger()
        group.run_ctl("ledger restore backup")
    address = group.add_subscriber("mill")["address"]
    return address != freed_address, f"expected a never used address and not the freed {freed_address}, got {address}"


run_test(check_promise)
