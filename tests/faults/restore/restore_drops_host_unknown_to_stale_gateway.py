#!/usr/bin/python3 -B
"""MON-1, LEDGER-4: a restore keeps a server of the backup that nobody has removed, so `status` reports its failure.

The gateway loses its access to the ledger. Server 3 is then added, and a backup is taken. The servers crash, and the
ledger is restored with only the gateway running. With --control, the gateway loses its access after the backup.
"""

import os

from fixture.ledger_group import Group
from fixture.restore import create_group, list_server_names
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import run_command, wait_until

# The hosts share a network namespace, so the filter identifies the gateway by its process's group id.
GATEWAY_GROUP_ID = 4703
RULE = f"meta skgid {GATEWAY_GROUP_ID} tcp dport 2379 reject with tcp reset"


def block_gateway_ledger_access(group: Group) -> None:
    run_command(["nft", f"table inet test {{ chain output {{ type filter hook output priority 0; {RULE}; }}; }}"])
    wait_until("the gateway lacks the ledger", lambda: "quorum" in str(group.run_ctl("status")["problems"]))


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ["ledger", "server"], 2: ["gateway"], 3: ["server"]}, "100.64.0.0/16 --shards 2")
    os.setgid(GATEWAY_GROUP_ID)
    group.start_services("gateway")
    os.setgid(0)
    group.start_services("server", 1)
    group.wait_for_data_plane()
    if not IS_CONTROL:
        block_gateway_ledger_access(group)
    group.start_services("server", 3)
    wait_until("server 3 has registered", lambda: "core-3" in list_server_names(group))
    group.run_ctl("ledger backup backup")
    if IS_CONTROL:
        block_gateway_ledger_access(group)
    expected_names = list_server_names(group)
    group.stop_services("server-1", "server-3")
    group.erase_ledger()
    run_command("nft delete table inet test")
    print(group.try_ctl("ledger restore backup --stopped 10.0.0.1 --stopped 10.0.0.3").stderr)
    wait_until("the gateway has restarted", lambda: group.services["gateway-2"].exit_statuses)
    group.start_services("server", 1)
    group.wait_for_data_plane()
    print(group.run_ctl("status")["problems"])
    return compare_values(expected_names, list_server_names(group))


run_test(check_promise)
