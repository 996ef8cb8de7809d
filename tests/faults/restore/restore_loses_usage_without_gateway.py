#!/usr/bin/python3 -B
"""LEDGER-3: with running servers, a restore must keep the counters that are newer than the backup.

The gateway restarts while the ledger is lost, and every server keeps running. With --control, the gateway keeps
running.
"""

import time

from fixture.ledger_group import CORE_ADDRESS
from fixture.restore import connect_site, create_group, read_usage, wait_for_gateway_port
from fixture.runner import IS_CONTROL, run_test
from fixture.system import run_command


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ["ledger", "gateway"], 2: ["ledger", "server"], 3: ["ledger", "server"]})
    group.add_subscriber("farm")
    group.start_data_plane()
    connect_site(group, "farm", 2)
    time.sleep(2)
    group.run_ctl("ledger backup backup")
    run_command(f"ip netns exec farm ping -q -i 0.002 -s 1000 -c 2000 {CORE_ADDRESS}")
    time.sleep(4)
    expected = read_usage(group)
    group.erase_ledger()
    if not IS_CONTROL:
        group.stop_services("gateway-1")
        group.start_services("gateway")
        wait_for_gateway_port()
        time.sleep(2)
    result = group.try_ctl("ledger restore backup")
    print("restore:", result.returncode, " ".join(result.stdout.split()), "warnings:", repr(result.stderr))
    time.sleep(3)
    group.wait_for_traffic("farm")
    time.sleep(3)
    got = read_usage(group)
    return got[0] >= expected[0] and got[1] >= expected[1], (
        f"expected at least (up_bytes, down_bytes) = {expected} after the restore, got {got}"
    )


run_test(check_promise)
