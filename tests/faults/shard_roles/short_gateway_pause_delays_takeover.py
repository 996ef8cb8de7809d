#!/usr/bin/python3 -B
"""GATEWAY-2: a paused gateway must stall its bundles for at most 1 s.

The gateways take turns to pause for 0.45 to 0.49 s, which ends just as their standbys start a takeover. The script
stops at the first violation. --control makes each pause 0.2 s longer.
"""

import signal
import time

from fixture.recorded_group import Deployment, Recorder
from fixture.runner import IS_CONTROL, format_result, run_test

SITE_COUNT = 16
ROUND_COUNT = 20


def check_promise():
    group = Deployment(SITE_COUNT)
    flows = [group.create_flow(index, "up", 100, (200,)) for index in range(SITE_COUNT)]
    max_stall_s = 0
    for round_index in range(ROUND_COUNT):
        group.wait_for_standbys()
        host = group.hosts[round_index % len(group.hosts)]
        pause_s = 0.45 + 0.01 * (round_index % 5) + 0.2 * IS_CONTROL
        recorder = Recorder(flows)
        time.sleep(0.5)
        group.signal_service(host, "gateway", signal.SIGSTOP)
        time.sleep(pause_s)
        group.signal_service(host, "gateway", signal.SIGCONT)
        time.sleep(1.5)
        streams = recorder.finish_recording(1)
        stream = max(streams, key=lambda candidate: candidate.find_longest_gap())
        stall_s = stream.find_longest_gap()[0]
        print(f"{host} paused {pause_s:.2f} s: stall {stall_s:.2f} s, {len(stream.list_missing_numbers())} missing")
        max_stall_s = max(max_stall_s, stall_s)
        if max_stall_s > 1:
            break
        # The shards return about 3 s after the pause.
        time.sleep(2)
    return max_stall_s <= 1, format_result("a stall of at most 1 s", f"{max_stall_s:.2f} s")


run_test(check_promise)
