#!/usr/bin/python3 -B
"""LEDGER-12: a member that has gone can be replaced with `ledger remove-member`, and then stays out.

Of five members, host 4 fails while it is a learner, and member 5 then catches up with a new disk. Host 4 is replaced by
host 6, as in docs/ledger.md, and later boots once more. With --control, member 5 keeps its disk.
"""

import shutil
import signal
import time

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import SetupError, wait_until


def check_promise():
    group = Group(WORK_DIRECTORY)
    roles = {1: ["ledger", "server", "gateway"], **{host_id: ["ledger"] for host_id in range(2, 6)}}
    group.create_ledger(roles)
    group.wait_for_voters()
    group.stop_services("ledger-4")
    shutil.rmtree(group.get_disk(4))
    group.start_services("ledger", 4)
    wait_until("member 4 is a learner", lambda: "state=learner" in group.read_log("ledger-4"), interval_s=0.002)
    group.stop_services("ledger-4")
    if ", true" not in group.run_etcdctl(1, "member list"):
        raise SetupError("member 4 has not failed as a learner")
    if not IS_CONTROL:
        group.erase_ledger(5)
        wait_until("member 5 is a voter", lambda: group.list_states()[4] == "voter")
    roles[6] = roles.pop(4)
    group.write_files(roles)
    group.install_files(*roles)
    removal = group.try_ctl("ledger remove-member 10.0.0.4:2379")
    print("remove-member:", removal.returncode, removal.stderr)
    group.start_services("ledger", 6)
    group.wait_for_voters()
    for host_id in 1, 2, 3, 5:
        group.stop_services(f"ledger-{host_id}", signal_number=signal.SIGTERM)
        group.start_services("ledger", host_id)
        group.wait_for_voters()
    group.start_services("ledger", 4)
    time.sleep(15)
    member_count = len(group.run_etcdctl(1, "member list").splitlines())
    return compare_values(
        {"exit status of remove-member": 0, "members": 5},
        {"exit status of remove-member": removal.returncode, "members": member_count},
    )


run_test(check_promise)
