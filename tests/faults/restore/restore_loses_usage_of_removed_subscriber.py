#!/usr/bin/python3 -B
"""LEDGER-4: with only gateways running, a restore keeps the counters.

A subscriber is added, carries traffic and is removed, all after the backup. With --control, it is not removed.
"""

import time

from fixture.ledger_group import CORE_ADDRESS
from fixture.restore import connect_site, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import run_command, wait_until


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ["ledger", "gateway"], 2: ["server"]}, "100.64.0.0/16 --shards 2")
    group.start_data_plane()
    group.run_ctl("ledger backup backup")
    group.add_subscriber("mill")
    connect_site(group, "mill", 2)
    run_command(f"ping -q -f -c 200 -s 972 -I stackbond0 {CORE_ADDRESS}", "mill")
    time.sleep(1)
    if not IS_CONTROL:
        group.run_ctl("subscriber remove mill")
    time.sleep(1)
    expected_row = group.run_ctl("subscriber usage")["usage"][0]
    group.stop_services("server-2")
    group.erase_ledger()
    print(group.try_ctl("ledger restore backup --stopped 10.0.0.2").stderr)
    group.start_services("server")
    time.sleep(4)
    wait_until("the usage is complete", lambda: group.try_ctl("subscriber usage").returncode == 0)
    row = group.run_ctl("subscriber usage")["usage"][0]
    print("before:", expected_row, "\nafter:", row)
    return compare_values(expected_row["up_bytes"], row["up_bytes"])


run_test(check_promise)
