#!/usr/bin/python3 -B
"""TIME-3, GATEWAY-2: every bundle resumes within 3 s after a partition between two pairs of hosts.

A firewall drops the traffic between core-1 and core-2 on one side and core-3 and core-4 on the other, except for the
ledger's. Every host reaches the ledger and both routers. --control separates only core-1 from the other three.
"""

import time

from fixture.peer_filter import block_peers
from fixture.recorded_group import Deployment, Recorder
from fixture.runner import IS_CONTROL, format_result, run_test

SITE_COUNT = 8
MAX_STALL_S = 3
OBSERVATION_S = 30


def check_promise():
    group = Deployment(SITE_COUNT, host_count=4)
    recorder = Recorder([group.create_flow(index, "up", 50, (200,)) for index in range(SITE_COUNT)])
    time.sleep(1)
    if IS_CONTROL:
        block_peers("core-1", "10.0.0.2, 10.0.0.3, 10.0.0.4")
    else:
        for host in ("core-1", "core-2"):
            block_peers(host, "10.0.0.3, 10.0.0.4")
    time.sleep(OBSERVATION_S)
    print(group.try_ctl("status", is_json=False).stderr)
    stalls = [round(stream.find_longest_gap()[0], 1) for stream in recorder.finish_recording(1)]
    return max(stalls) <= MAX_STALL_S, format_result(f"stalls of at most {MAX_STALL_S} s", stalls)


run_test(check_promise)
