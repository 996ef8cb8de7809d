#!/usr/bin/python3 -B
"""BRIEF-4, LEDGER-4: after a restore with only the gateway running, no two subscribers may have one IPv6 prefix.

After the backup, a subscriber moves from a pool with IPv6 to one without. With --control, it does not move.
"""

import time

from fixture.ledger_group import CORE_IPV6_ADDRESS
from fixture.restore import ALL_ROLES, connect_site, create_group
from fixture.runner import IS_CONTROL, run_test
from fixture.system import poll_until, run_command


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES, 2: ["ledger"], 3: ["ledger"]}, "100.64.0.0/24 --ipv6 2001:db8:100::/56")
    group.add_subscriber("farm")
    group.run_ctl("pool add 100.65.0.0/24")
    group.start_data_plane()
    connect_site(group, "farm")
    group.run_ctl("ledger backup backup")
    if not IS_CONTROL:
        group.run_ctl("subscriber set farm --address 100.65.0.9")
        time.sleep(3)
        group.wait_for_traffic("farm")
    print("before:", {key: group.read_subscribers()["farm"][key] for key in ("address", "ipv6_prefix")})
    group.stop_services("server-1")
    group.erase_ledger()
    group.run_ctl("ledger restore backup --stopped 10.0.0.1")
    time.sleep(2)
    group.start_services("server")
    group.wait_for_data_plane()
    group.wait_for_traffic("farm")
    farm = group.read_subscribers()["farm"]
    print("after:", {key: farm[key] for key in ("address", "ipv6_prefix")})
    newcomers = [group.add_subscriber(f"new{index}") for index in range(12)]
    duplicates = [row["name"] for row in newcomers if row["ipv6_prefix"] and row["ipv6_prefix"] == farm["ipv6_prefix"]]
    for name in duplicates:
        connect_site(group, name)
        time.sleep(3)
        for site in ("farm", name):
            has_ipv6 = poll_until(lambda: group.can_ping(site, destination=CORE_IPV6_ADDRESS), 3)
            print(
                site, run_command(f"ip -n {site} -brief address show stackbond0").split()[2:], "IPv6 works:", has_ipv6
            )
    return not duplicates, (f"expected no other subscriber with farm's prefix {farm['ipv6_prefix']}, got {duplicates}")


run_test(check_promise)
