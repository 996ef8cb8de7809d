#!/usr/bin/python3 -B
"""RADIUS-12, RADIUS-13: after a restore, `subscriber usage` works when every gateway answers.

After a backup, a pool with further shards is added, and a subscriber of it is added and removed. The gateway's host
fails with the ledger, so the restore loses the pool. With --control, the new pool has no further shard.
"""

import time

from fixture.restore import create_group, wait_for_gateway_port
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import poll_until


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ["ledger", "gateway"], 2: ["server"]}, "100.64.0.0/24")
    group.start_data_plane()
    group.run_ctl("ledger backup backup")
    group.run_ctl(f"pool add 100.65.0.0/16 {'--shards 4' if IS_CONTROL else ''}")
    group.add_subscriber("farm", "--address 100.65.200.10")
    group.run_ctl("subscriber remove farm")
    group.stop_services("gateway-1")
    group.erase_ledger()
    group.start_services("gateway")
    wait_for_gateway_port()
    time.sleep(1)
    result = group.try_ctl("ledger restore backup")
    print(result.stdout, result.stderr)
    time.sleep(2)
    group.wait_for_data_plane()
    poll_until(lambda: group.try_ctl("subscriber usage").returncode == 0, 5)
    print(group.run_ctl("status")["problems"])
    return compare_values({"error": ""}, {"error": group.try_ctl("subscriber usage").stderr})


run_test(check_promise)
