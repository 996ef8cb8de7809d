#!/usr/bin/python3 -B
"""LEDGER-3: a restore keeps the outage policy that the backup, a running server and the gateway have.

Server 2 cannot reach the ledger, and so does not restart after a restore. The operator then changes the policy, takes a
backup, and restores that. With --control, server 2 reaches the ledger.
"""

from fixture.restore import ALL_ROLES, block_ledger_access, create_group, restore_ledger, start_filterable_services
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import wait_until

# Their writes raise the first cluster's revision above that of a restored one.
SUBSCRIBER_COUNT = 60


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["server"]}, "100.64.0.0/16 --shards 2")
    group.start_services("gateway")
    group.start_services("server", 1)
    start_filterable_services(group, "server", 2)
    group.wait_for_data_plane()
    for index in range(SUBSCRIBER_COUNT):
        group.add_subscriber(f"site{index}")
    group.run_ctl("outage-policy set --fallback-after 60")
    group.run_ctl("ledger backup older")
    if not IS_CONTROL:
        block_ledger_access(group, "server-2")
    restore_ledger(group, "older")
    wait_until("server 1 is ready", lambda: group.run_ctl("show servers")["servers"][0]["state"] == "ready")
    group.run_ctl("outage-policy set --fallback-after 600")
    group.run_ctl("ledger backup newer")
    restore_ledger(group, "newer")
    return compare_values(600, group.run_ctl("outage-policy show")["fallback_after_s"])


run_test(check_promise)
