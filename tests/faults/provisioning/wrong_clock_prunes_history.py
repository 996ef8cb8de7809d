#!/usr/bin/python3 -B
"""HISTORY-4, RADIUS-13: the audit log and past bindings are kept for 400 days, and usage snapshots for 62.

The backup timer's `history prune` runs once on one host whose clock is two years ahead. With --control, it is correct.
"""

from fixture.ledger_group import Group
from fixture.runner import IS_CONTROL, WORK_DIRECTORY, compare_values, run_test
from fixture.system import try_command


def count_records(group: Group) -> dict[str, int]:
    return {
        "changes": len(group.run_ctl("history list")["changes"]),
        "past_bindings": len(group.run_ctl("address history 100.64.0.10")["bindings"]),
        "snapshots": int(not group.run_ctl("history snapshot-usage")["stored"]),
    }


def check_promise() -> tuple[bool, str]:
    group = Group(WORK_DIRECTORY)
    group.create_ledger({1: ["ledger", "server", "gateway"], 2: ["ledger"], 3: ["ledger"]})
    group.run_ctl("pool add 100.64.0.0/16 --shards 2")
    group.add_subscriber("farm", "--address 100.64.0.10")
    group.run_ctl("subscriber set farm --address 100.64.0.11")
    group.start_data_plane()
    group.run_ctl("history snapshot-usage")
    expected_counts = count_records(group)
    clock = ["faketime", "--exclude-monotonic", "-f", "+0d" if IS_CONTROL else "+730d"]
    print(try_command([*clock, *group.make_ctl_command("history prune")], cwd=WORK_DIRECTORY).stdout)
    return compare_values(expected_counts, count_records(group))


run_test(check_promise)
