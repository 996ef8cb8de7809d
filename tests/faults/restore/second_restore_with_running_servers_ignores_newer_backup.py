#!/usr/bin/python3 -B
"""LEDGER-2, LEDGER-3, SUB-9: a restore must not return subscribers and their usage to a state before its backup.

The group loses power and every ledger disk. The operator restores an old daily file by mistake, and the services start.
The operator then erases the disks again and restores the newest file. The server and the gateway keep running, as
docs/ledger.md says. With --control they are stopped for the second restore.
"""

from fixture.ledger_group import CORE_ADDRESS, Group
from fixture.restore import ALL_ROLES, connect_site, create_group, read_usage, restore_ledger
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.second_restore import restore_stopped_group
from fixture.system import run_command, wait_until


def read_state(group: Group) -> dict[str, object]:
    wait_until("the usage is complete", lambda: group.try_ctl("subscriber usage").returncode == 0)
    state: dict[str, object] = {
        name: (row["address"], row["suspended"], row["public_key"][:8])
        for name, row in group.read_subscribers().items()
    }
    return state | {"usage": read_usage(group), "policy": group.run_ctl("outage-policy show")["fallback_after_s"]}


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger"], 3: ["ledger"]}, "100.64.0.0/16 --shards 2")
    group.start_data_plane()
    for name in ("farm", "mill", "barn", "shop"):
        group.add_subscriber(name)
    connect_site(group, "farm")
    group.run_ctl("outage-policy set --fallback-after 60")
    read_usage(group)
    group.run_ctl("ledger backup old")
    run_command(f"ping -c 200 -i 0.005 -s 1000 -I stackbond0 {CORE_ADDRESS}", "farm")
    key = group.run_ctl("key generate new.key")["public_key"]
    for command in ("suspend farm", "remove mill", "set barn --address 100.64.0.100"):
        group.run_ctl(f"subscriber {command}")
    group.run_ctl(f"subscriber rotate-key shop --revoke --public-key {key}")
    group.run_ctl("outage-policy set --fallback-after 600")
    expected_state = read_state(group)
    group.run_ctl("ledger backup newest")
    restore_stopped_group(group, "old")
    if IS_CONTROL:
        restore_stopped_group(group, "newest")
    else:
        restore_ledger(group, "newest")
        group.wait_for_data_plane()
    return compare_values(expected_state, read_state(group))


run_test(check_promise)
