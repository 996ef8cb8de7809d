#!/usr/bin/python3 -B
"""A gateway that stalls for over 10% of the time drains itself while its running peers do not stall.

core-3's gateway stalls, drains itself, and is stopped for repair. core-1's gateway then stalls for 16 s, beside the
healthy one of core-2. With --control, core-3's gateway is stopped without having stalled.
"""

import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.small_group import SmallDeployment
from fixture.system import SetupError
from fixture.gateway_checks import has_drained_itself, log_status, pause_repeatedly

STALL_DURATION_S = 16


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment()
    group.start_small_group()
    group.wait_for_placement(stable_s=2)
    if not IS_CONTROL:
        pause_repeatedly(group, "core-3", "gateway")
        if not has_drained_itself(group, "core-3", "gateway"):
            raise SetupError("core-3's gateway has not drained itself")
    group.stop_service("core-3", "gateway")
    # Longer than the hold-down of 30 s.
    time.sleep(35)
    group.wait_for_placement(gateway_count=2, stable_s=2)
    pause_repeatedly(group, "core-1", "gateway", STALL_DURATION_S)
    log_status(group)
    shard_ids = group.read_placement()["core-1"][0]
    return not shard_ids, format_result(f"no shard at core-1 after {STALL_DURATION_S} s of stalls", shard_ids)


run_test(check_promise)
