#!/usr/bin/python3 -B
"""Every packet that the agent has read must be in a counter, also if the agent is then restarted.

The site's channels drop all datagrams for 8 s. After 1 s the agent gets SIGTERM and starts again. --control does not
restart it.
"""

import threading
import time

from fixture.recorded_group import Lab, Recorder, subtract_counters, sum_packet_counters
from fixture.runner import IS_CONTROL, run_test


def check_promise():
    lab = Lab([["dsl", "dsl"]])
    bundle, device = lab.read_bundle(0), lab.read_device_counters(0)
    recorder = Recorder([lab.create_flow(0, "up", 300)])
    time.sleep(2)
    outage = threading.Thread(
        target=lab.apply_faults,
        args=[{"kind": "channel_blackhole", "sites_percent": 100, "profile": "dsl", "duration_s": 8}],
    )
    outage.start()
    time.sleep(0.9)
    recorder.stop_sending()
    time.sleep(0.1)
    read_count = lab.read_device_counters(0)["tx"]["packets"] - device["tx"]["packets"]
    if not IS_CONTROL:
        lab.stop_agent(0)
        lab.start_agent(0)
    outage.join()
    (stream,) = recorder.finish_recording(6)
    counters = subtract_counters(lab.read_bundle(0), bundle, "up")
    print(f"read_by_agent={read_count} received={len(stream.arrival_numbers)} counters={counters}")
    counted_count = sum_packet_counters(counters)
    return (counted_count >= read_count, f"expected {read_count} counted upstream packets; got {counted_count}")


run_test(check_promise)
