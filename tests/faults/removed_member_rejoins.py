#!/usr/bin/python3 -B
"""LEDGER-12, INSTALL-2: a member that was replaced must stay removed, so that any one of the three members may fail.

Host 3 fails and is replaced by host 4, as in docs/ledger.md. Host 3 later boots once more with its enabled service, and
is switched off again. Then member 2 fails. With --control, host 3 does not boot again.
"""

import signal
import time

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, run_test


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"], 2: ["ledger"], 3: ["ledger"]})
    group.run_ctl("pool add 100.64.0.0/16")
    group.start_data_plane()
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
    if not IS_CONTROL:
        group.start_services("ledger", 3)
        time.sleep(25)
        group.stop_services("ledger-3", signal_number=signal.SIGTERM)
    time.sleep(2)
    print("ledger status:", group.list_states())
    print("problems in status:", group.run_ctl("status").get("problems"))
    member_count = len(group.run_etcdctl(1, "member list").splitlines())
    print("members in etcd:", member_count)
    group.stop_services("ledger-2")
    time.sleep(3)
    key = group.run_ctl("key generate farm.key")["public_key"]
    result = group.try_ctl(f"subscriber add farm --public-key {key}")
    print("ledger status:", group.list_states())
    return result.returncode == 0, (
        f"expected 3 members and a quorum after one has failed, got {member_count} members and "
        f"{'a quorum' if result.returncode == 0 else 'no quorum'}"
    )


run_test(check_promise)
