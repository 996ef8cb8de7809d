#!/usr/bin/python3 -B
"""LEDGER-16: after the restore of the wrong backup, the restore of the right one gives the sites their service back.

farm is newer than the outdated backup, which the operator restores after the loss of every host. As step 4 of
"Restoring a backup" says, the operator adds farm again with its address. The operator then finds the right backup, and
restores it as docs/ledger.md says. With --control, step 4 is left out.
"""

from fixture.restore import ALL_ROLES, connect_site, create_group, restore_ledger
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import log_message, poll_until


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES}, "100.64.0.0/16 --shards 2")
    group.add_subscriber("mill")
    group.start_data_plane()
    group.run_ctl("ledger backup outdated.backup")
    farm = group.add_subscriber("farm", "--down-mbps 50 --routed-prefixes 203.0.113.0/28")
    connect_site(group, "farm")
    group.run_ctl("ledger backup right.backup")

    group.stop_services("agent-farm", "server-1", "gateway-1")
    group.erase_ledger()
    group.run_ctl("ledger restore outdated.backup --stopped 10.0.0.1")
    group.start_data_plane()
    if not IS_CONTROL:
        group.run_ctl(f"subscriber add farm --address {farm['address']} --public-key {farm['public_key']}")
    restore_ledger(group, "right.backup")
    group.wait_for_data_plane()
    group.start_agent("farm")
    has_service = poll_until(lambda: group.can_ping("farm"), 8)
    log_message(group.read_log("agent-farm").splitlines()[-1])
    keys = "id", "address", "down_mbps", "routed_prefixes"
    row = group.read_subscribers()["farm"]
    return compare_values(
        {"has service": True} | {key: farm[key] for key in keys},
        {"has service": has_service} | {key: row[key] for key in keys},
    )


run_test(check_promise)
