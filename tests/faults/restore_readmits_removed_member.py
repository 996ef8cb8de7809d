#!/usr/bin/python3 -B
"""LEDGER-12, docs/ledger.md: "A removed member stays out until you run `stackbondctl ledger add-member`."

Member 3 is replaced by member 4, and later the ledger is restored from a backup of before that. Host 3 boots once more
with its enabled service, and is switched off again. Then member 2 fails. With --control, the backup is newer.
"""

import signal
import time

from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger"], 3: ["ledger"]})
    group.start_data_plane()
    group.run_ctl("ledger backup backup")
    group.stop_services("ledger-3")
    group.write_files({1: ["ledger", "server", "gateway"], 2: ["ledger"], 4: ["ledger"]})
    group.install_files(1, 2, 4)
    group.run_ctl("ledger remove-member 10.0.0.3:2379")
    group.start_services("ledger", 4)
    group.wait_for_voters()
    for role, host_id in (("ledger", 1), ("ledger", 2), ("gateway", 1), ("server", 1)):
        group.stop_services(f"{role}-{host_id}", signal_number=signal.SIGTERM)
        group.start_services(role, host_id)
        group.wait_for_voters()
    group.wait_for_data_plane()
    if IS_CONTROL:
        group.run_ctl("ledger backup backup")
    group.erase_ledger(2, 4)
    print(group.run_ctl("ledger restore backup"))
    group.start_services("ledger", 3)
    time.sleep(15)
    group.stop_services("ledger-3", signal_number=signal.SIGTERM)
    member_count = len(group.run_etcdctl(1, "member list").splitlines())
    print("problems in status:", group.run_ctl("status").get("problems"))
    group.stop_services("ledger-2")
    time.sleep(3)
    has_quorum = group.try_ctl("pool list").returncode == 0
    return compare_values("3 members, quorum: True", f"{member_count} members, quorum: {has_quorum}")


run_test(check_promise)
