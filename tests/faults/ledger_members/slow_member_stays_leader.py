#!/usr/bin/python3 -B
"""A ledger member with a slow disk passes the leadership on, if the other members have fast ones.

Only the supervisor's fsync calls are delayed, so etcd has no cause for an election. With --control, the disk of every
member is slow, and none may pass the leadership on.
"""

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.slow_disk import delay_fsync
from fixture.system import poll_until, wait_until


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({host_id: ["ledger"] for host_id in (1, 2, 3)} | {4: ["server", "gateway"]})

    def find_leader() -> int | None:
        members = group.run_ctl("ledger status")["members"]
        leader_ids = [host_id for host_id, row in enumerate(members, 1) if row["role"] == "leader"]
        return leader_ids[0] if leader_ids and all(row["state"] == "voter" for row in members) else None

    leader_id = wait_until("every member is a voter", find_leader)
    for host_id in sorted({1, 2, 3} - {leader_id}) * IS_CONTROL + [leader_id]:
        delay_fsync([group.services[f"ledger-{host_id}"].process.pid], 0.22)
    has_moved = poll_until(lambda: find_leader() not in (None, leader_id), 8 if IS_CONTROL else 30)
    return compare_values({"the leadership has moved": not IS_CONTROL}, {"the leadership has moved": has_moved})


run_test(check_promise)
