#!/usr/bin/python3 -B
"""The only running gateway serves the shards of a new pool.

The gateways of core-2 and core-3 are stopped. That of core-1 is paused for 150 ms of each 800 ms, for 7 s. A pool
with more shards is then added. --control leaves out the pauses.
"""

import time

from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.small_group import SHARD_COUNT, SmallDeployment
from fixture.system import log_message, measure_time_until
from fixture.gateway_checks import has_drained_itself, log_status, pause_repeatedly

MAX_DURATION_S = 5
OBSERVATION_S = 60


def check_promise() -> tuple[bool, str]:
    group = SmallDeployment()
    group.start_small_group()
    group.wait_for_placement(stable_s=2)
    for host in "core-2", "core-3":
        group.stop_service(host, "gateway")
    group.wait_for_placement(gateway_count=1, stable_s=2)
    if not IS_CONTROL:
        pause_repeatedly(group, "core-1", "gateway")
    log_message(f"core-1's gateway has drained itself: {has_drained_itself(group, 'core-1', 'gateway')}")
    group.run_ctl(f"pool add 203.0.113.0/24 --shards {2 * SHARD_COUNT}")
    start_time = time.monotonic()
    log_status(group)
    measure_time_until(lambda: len(group.read_placement()["core-1"][0]) == 2 * SHARD_COUNT, OBSERVATION_S, 0.2)
    duration_s = time.monotonic() - start_time
    return duration_s <= MAX_DURATION_S, format_result(
        f"every shard served within {MAX_DURATION_S} s", f"{duration_s:.1f} s"
    )


run_test(check_promise)
