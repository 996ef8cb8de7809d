#!/usr/bin/python3 -B
"""BRIEF-4, ORDER-7, LEDGER-4: after a restore with only the gateway running, an address in use must not become free.

The operator changes a subscriber's address, a backup runs, and the operator changes it back. With --control, the backup
runs before both changes.
"""

import time

from fixture.restore import ALL_ROLES, connect_site, create_group
from fixture.runner import IS_CONTROL, run_test
from fixture.system import poll_until, run_command

# The quarantine of 150 s, and a margin.
QUARANTINE_TIME_S = 160


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger"], 3: ["ledger"]}, "100.64.0.0/24 --shards 1")
    address = group.add_subscriber("farm")["address"]
    group.start_data_plane()
    connect_site(group, "farm")
    if IS_CONTROL:
        group.run_ctl("ledger backup backup")
    group.run_ctl("subscriber set farm --address 100.64.0.99")
    if not IS_CONTROL:
        group.run_ctl("ledger backup backup")
    group.run_ctl(f"subscriber set farm --address {address}")
    time.sleep(3)
    group.wait_for_traffic("farm")
    group.stop_services("server-1")
    group.erase_ledger()
    group.run_ctl("ledger restore backup --stopped 10.0.0.1")
    time.sleep(2)
    group.start_services("server")
    group.wait_for_data_plane()
    group.wait_for_traffic("farm")
    print("after the restore:", {key: group.read_subscribers()["farm"][key] for key in ("address", "quarantined")})
    time.sleep(QUARANTINE_TIME_S)
    group.wait_for_traffic("farm")
    group.add_subscriber("mill")
    connect_site(group, "mill")
    time.sleep(2)
    for name in ("farm", "mill"):
        has_traffic = poll_until(lambda: group.can_ping(name), 3)
        print(
            name,
            run_command(f"ip -n {name} -brief address show stackbond0").split()[2:],
            group.run_ctl(f"show bundle {name}")["state"],
            "gets replies:",
            has_traffic,
        )
    addresses = {name: row["address"] for name, row in group.read_subscribers().items()}
    return addresses["farm"] != addresses["mill"], f"expected two different addresses, got {addresses}"


run_test(check_promise)
