#!/usr/bin/python3 -B
"""TIME-3, GATEWAY-2: one partition between two hosts stalls their bundles for at most 3 s.

core-3's server and gateway stop in order. A firewall then drops core-2's traffic with the other hosts, except for the
ledger's. The script adds up each site's stalls. --control leaves core-3's processes running.
"""

import itertools
import signal
import time

from fixture.peer_filter import block_peers
from fixture.recorded_group import Deployment, Recorder
from fixture.runner import IS_CONTROL, format_result, run_test

SITE_COUNT = 6
MIN_STALL_S = 0.3
MAX_TOTAL_STALL_S = 3
OBSERVATION_S = 60


def sum_stalls(stream):
    times = stream.arrival_times + stream.send_times[-1:]
    return sum(later - earlier for earlier, later in itertools.pairwise(times) if later - earlier >= MIN_STALL_S)


def check_promise():
    group = Deployment(SITE_COUNT)
    for service in () if IS_CONTROL else ("server", "gateway"):
        group.signal_service("core-3", service, signal.SIGTERM)
    time.sleep(5)
    recorder = Recorder([group.create_flow(index, "up", 100, (200,)) for index in range(SITE_COUNT)])
    time.sleep(1)
    block_peers("core-2", "10.0.0.1, 10.0.0.3")
    time.sleep(OBSERVATION_S)
    streams = recorder.finish_recording()
    print(f"missing packets: {[len(stream.list_missing_numbers()) for stream in streams]}")
    totals = [round(sum_stalls(stream), 1) for stream in streams]
    return max(totals) <= MAX_TOTAL_STALL_S, format_result(f"stalls of at most {MAX_TOTAL_STALL_S} s in total", totals)


run_test(check_promise)
