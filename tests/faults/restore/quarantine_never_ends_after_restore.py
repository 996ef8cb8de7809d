#!/usr/bin/python3 -B
"""SUB-10, LEDGER-3: an address and a prefix that are in quarantine during a restore must be free 150 s later.

With --control, the ledger is not lost and not restored.
"""

import time

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test
from fixture.system import poll_until

# The quarantine of 150 s, and a margin.
QUARANTINE_TIMEOUT_S = 200


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"], 2: ["ledger", "server"], 3: ["ledger"]})
    group.run_ctl("pool add 100.64.0.0/16")
    address = group.add_subscriber("former", "--routed-prefixes 203.0.113.0/28")["address"]
    group.import_subscribers("site", 2000)
    group.start_data_plane()
    group.run_ctl("subscriber remove former")
    group.run_ctl("ledger backup backup")
    if not IS_CONTROL:
        group.erase_ledger()
        print(group.run_ctl("ledger restore backup"))
        time.sleep(3)
        group.wait_for_data_plane()
    start_time = time.monotonic()

    def list_quarantined() -> list[str]:
        return group.read_subscribers("--all")["former"]["quarantined"]

    poll_until(lambda: not list_quarantined(), QUARANTINE_TIMEOUT_S, interval_s=2)
    elapsed_s = time.monotonic() - start_time
    group.run_ctl("subscriber remove former")
    result = group.try_ctl(f"subscriber set site0 --address {address} --routed-prefixes 203.0.113.0/28")
    print("subscriber set:", result.returncode, result.stderr.strip())
    quarantined = list_quarantined()
    return not quarantined and result.returncode == 0, (
        f"expected no binding in quarantine after 150 s, got {quarantined} after {elapsed_s:.0f} s"
    )


run_test(check_promise)
