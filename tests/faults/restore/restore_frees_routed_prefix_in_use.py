#!/usr/bin/python3 -B
"""BRIEF-4, LEDGER-4, SUB-10: a routed prefix that a running gateway knows does not become free in a restore.

A connected site gets a routed prefix after the backup. The ledger is restored with only the gateway running, and
another subscriber asks for the prefix at once. With --control, the server runs during the restore.
"""

import time

from fixture.restore import create_group
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import run_command, wait_until

PREFIX = "203.0.113.0/28"


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ["ledger", "gateway"], 2: ["server"]}, "100.64.0.0/16 --shards 2")
    group.add_subscriber("farm")
    group.add_subscriber("mill")
    group.start_data_plane()
    group.start_site("farm", 2)
    group.run_ctl("ledger backup backup")
    group.run_ctl(f"subscriber set farm --routed-prefixes {PREFIX}")
    run_command("ip address add 203.0.113.1 dev lo", "farm")
    wait_until("the routed prefix gets replies", lambda: group.can_ping("farm", "-I 203.0.113.1"))
    if not IS_CONTROL:
        group.stop_services("server-2")
    group.erase_ledger()
    print(group.try_ctl("ledger restore backup --stopped 10.0.0.2").stderr)
    if not IS_CONTROL:
        group.start_services("server")
    time.sleep(2)
    group.wait_for_traffic("farm")
    group.try_ctl(f"subscriber set mill --routed-prefixes {PREFIX}")
    names = [name for name, row in group.read_subscribers().items() if row["routed_prefixes"]]
    return compare_values({"holders": ["farm"]}, {"holders": names})


run_test(check_promise)
