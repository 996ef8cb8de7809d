#!/usr/bin/python3 -B
"""GATEWAY-2: the shards of a gateway that only its own host's server reaches must move within 3 s.

A firewall on core-3 rejects the servers and gateways of the other hosts with TCP resets. The host keeps the ledger
and the routers. With --control, the firewall drops those packets instead.
"""

import time

from fixture.peer_filter import block_peers
from fixture.recorded_group import Deployment, Recorder
from fixture.runner import IS_CONTROL, format_result, run_test

SITE_COUNT = 8
MAX_STALL_S = 3
OBSERVATION_S = 25


def check_promise() -> tuple[bool, str]:
    group = Deployment(SITE_COUNT)
    recorder = Recorder([group.create_flow(index, "up", 50, (200,)) for index in range(SITE_COUNT)])
    time.sleep(2)
    block_peers("core-3", "10.0.0.1, 10.0.0.2", sends_resets=not IS_CONTROL)
    time.sleep(OBSERVATION_S)
    print(group.try_ctl("status").stderr, group.try_ctl("show", "gateways", is_json=False).stdout)
    stalls = [round(stream.find_longest_gap()[0], 1) for stream in recorder.finish_recording(1)]
    return max(stalls) <= MAX_STALL_S, format_result(f"stalls of at most {MAX_STALL_S} s", stalls)


run_test(check_promise)
