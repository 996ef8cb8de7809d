#!/usr/bin/python3 -B
"""LEDGER-3: a restore without any survivor returns the backup, and prints the interval whose changes may be missing.

With --control, the server and the gateway survive, so nothing is missing.
"""

import json
from datetime import datetime, timezone

from fixture.restore import ALL_ROLES, create_group
from fixture.runner import IS_CONTROL, compare_values, run_test
from fixture.system import wait_until


def check_promise() -> tuple[bool, str]:
    group = create_group({1: ALL_ROLES}, "100.64.0.0/16 --shards 2")
    group.start_data_plane()
    group.add_subscriber("farm")
    group.run_ctl("ledger backup backup")
    times = [datetime.now(timezone.utc)]
    group.add_subscriber("mill")
    times.append(datetime.now(timezone.utc))
    wait_until("the gateway serves both shards", lambda: group.try_ctl("subscriber usage").returncode == 0)
    if not IS_CONTROL:
        group.stop_services("server-1", "gateway-1")
    group.erase_ledger()
    result = group.try_ctl("ledger restore backup --stopped 10.0.0.1")
    print(result.stdout, result.stderr)
    interval = json.loads(result.stdout).get("missing_interval")
    covers_change = interval is not None and (
        datetime.fromisoformat(interval["start"]) <= times[0] <= times[1] <= datetime.fromisoformat(interval["end"])
        and f"from {interval['start']} to {interval['end']} may be missing" in result.stderr
    )
    return compare_values(
        (["farm", "mill"], False) if IS_CONTROL else (["farm"], True), (sorted(group.read_subscribers()), covers_change)
    )


run_test(check_promise)
