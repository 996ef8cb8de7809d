#!/usr/bin/python3 -B
"""LEDGER-12, docs/ledger.md: "A removed member stays out until you run `stackbondctl ledger add-member`."

Member 3 is replaced by member 4. It starts once more, shows `removed` and is stopped, as the manual says. Later the
ledger is restored from a backup of before the removal, and host 3 boots. Then member 2 fails.
With --control, member 3 does not run between its removal and the restore.
"""

import signal
import time

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import wait_until


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"], 2: ["ledger"], 3: ["ledger"]})
    group.run_ctl("pool add 100.64.0.0/16")
    group.run_ctl("ledger backup backup")
    group.stop_services("ledger-3")
    group.write_files({1: ["ledger", "server", "gateway"], 2: ["ledger"], 4: ["ledger"]})
    group.install_files(1, 2, 4)
    group.run_ctl("ledger remove-member 10.0.0.3:2379")
    group.start_services("ledger", 4)
    group.wait_for_voters()
    for host_id in 1, 2:
        group.stop_services(f"ledger-{host_id}", signal_number=signal.SIGTERM)
        group.start_services("ledger", host_id)
        group.wait_for_voters()
    if not IS_CONTROL:
        group.start_services("ledger", 3)
        wait_until("member 3 is in the state removed", lambda: "state=removed" in group.read_log("ledger-3"), 60)
        group.stop_services("ledger-3", signal_number=signal.SIGTERM)
    group.erase_ledger(2, 4)
    print(group.run_ctl("ledger restore backup"))
    group.start_services("ledger", 3)
    time.sleep(15)
    group.stop_services("ledger-3", signal_number=signal.SIGTERM)
    member_count = len(group.run_etcdctl(1, "member list").splitlines())
    group.stop_services("ledger-2")
    time.sleep(3)
    has_quorum = group.try_ctl("pool list").returncode == 0
    return compare_values("3 members, quorum: True", f"{member_count} members, quorum: {has_quorum}")


run_test(check_promise)
