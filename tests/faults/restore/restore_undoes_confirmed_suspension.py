#!/usr/bin/python3 -B
"""LEDGER-3, SUB-9: a suspension or a removal that a running process has confirmed lasts through a restore.

The server and the gateway lose their access to the ledger. The operator suspends farm, removes mill, and suspends and
resumes barn. The ledger is then lost, and restored with every process running. With --control, they keep the access.
"""

from fixture.restore import ALL_ROLES, block_ledger_access, connect_site, create_group, start_filterable_services
from fixture.runner import IS_CONTROL, compare_values, run_test


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES}, "100.64.0.0/16 --shards 2")
    for role in ("gateway", "server"):
        start_filterable_services(group, role)
    group.wait_for_data_plane()
    for name in ("farm", "mill", "barn"):
        group.add_subscriber(name)
        connect_site(group, name)
    group.run_ctl("ledger backup backup")
    if not IS_CONTROL:
        block_ledger_access(group, "server-1")
    for command in ("suspend farm", "remove mill", "suspend barn", "resume barn"):
        group.run_ctl(f"subscriber {command}")
    group.erase_ledger()
    print(group.run_ctl("ledger restore backup"))
    suspensions = {name: row["suspended"] for name, row in group.read_subscribers().items()}
    return compare_values({"barn": False, "farm": True}, suspensions)


run_test(check_promise)
