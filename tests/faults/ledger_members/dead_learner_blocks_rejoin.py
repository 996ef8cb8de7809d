#!/usr/bin/python3 -B
"""A ledger member with an empty disk becomes a voter while the others have a quorum.

Of five members, one loses its disk, and its host fails while it is a learner. Another then loses its disk. etcd admits
one learner at a time. At the end the first host returns. With --control the first becomes a voter before it fails.
"""

import shutil

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import SetupError, poll_until, wait_until


def check_rejoin():
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"], **{host_id: ["ledger"] for host_id in range(2, 6)}})
    group.wait_for_voters()
    group.stop_services("ledger-4")
    shutil.rmtree(group.get_disk(4))
    group.start_services("ledger", 4)
    wait_until("member 4 is a learner", lambda: "state=learner" in group.read_log("ledger-4"), interval_s=0.002)
    if IS_CONTROL:
        group.wait_for_voters()
    group.stop_services("ledger-4")
    if (", true" in group.run_etcdctl(1, "member list")) == IS_CONTROL:
        raise SetupError("member 4 has not failed in the expected role")
    group.erase_ledger(5)
    has_rejoined = poll_until(lambda: group.list_states()[4] == "voter", 30)
    group.start_services("ledger", 4)
    has_returned = poll_until(lambda: set(group.list_states()) == {"voter"}, 30)
    return compare_values(
        {"member 5 votes": True, "all vote after the return": True},
        {"member 5 votes": has_rejoined, "all vote after the return": has_returned},
    )


run_test(check_rejoin)
