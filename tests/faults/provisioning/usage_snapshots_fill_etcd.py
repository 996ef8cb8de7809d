#!/usr/bin/python3 -B
"""LEDGER-1, LEDGER-2: usage snapshots leave etcd, and outlast the loss of each member's disk in turn, and of all disks.

One member is stopped while the snapshots move. With --control, no disk is lost.
"""

from fixture.ledger_group import Group
from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.usage_history import DAILY_USAGE, list_snapshot_dates, write_usage_snapshot

DATES = list_snapshot_dates()[-3:]


def read_down_bytes(group: Group) -> int:
    return int(group.run_ctl(f"subscriber usage --from {DATES[0]} --to {DATES[-1]}")["usage"][0]["down_bytes"])


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger"], 3: ["ledger"]})
    group.add_subscriber("farm")
    for date in DATES:
        write_usage_snapshot(group, date, 5000)
    group.stop_services("ledger-3")
    group.run_ctl("history prune")
    group.start_services("ledger", 3)
    group.wait_for_voters()
    chunk_keys = group.run_etcdctl(1, "get --prefix --keys-only /stackbond/v1/history/usage/").split()
    down_bytes = [read_down_bytes(group)]
    for host_id in () if IS_CONTROL else (1, 2, 3):
        group.erase_ledger(host_id)
        group.wait_for_voters()
    down_bytes.append(read_down_bytes(group))
    group.run_ctl("ledger backup backup")
    if not IS_CONTROL:
        group.erase_ledger()
        group.run_ctl("--timeout 30 ledger restore backup")
    down_bytes.append(read_down_bytes(group))
    return compare_values((0, [2 * DAILY_USAGE[0]] * 3), (len(chunk_keys), down_bytes))


run_test(check_promise)
