#!/usr/bin/python3 -B
"""The upstream packets that enter the agent's device while the agent stops must be delivered or counted.

The site's channels drop all datagrams for 6 s. After 1 s the agent gets SIGTERM. The flow continues for 2 s, while the
agent waits for acknowledgements. The agent then starts again. --control does not restart it.
"""

import threading
import time

from fixture.recorded_group import Lab, Recorder, subtract_counters, sum_packet_counters
from fixture.runner import IS_CONTROL, compare_values, run_test


def check_promise():
    lab = Lab([["dsl", "dsl"]])
    bundle = lab.read_bundle(0)
    recorder = Recorder([lab.create_flow(0, "up", 300)])
    time.sleep(2)
    outage = threading.Thread(
        target=lab.apply_faults,
        args=[{"kind": "channel_blackhole", "sites_percent": 100, "profile": "dsl", "duration_s": 6}],
    )
    outage.start()
    time.sleep(1)
    threading.Timer(2, recorder.stop_sending).start()
    if not IS_CONTROL:
        lab.stop_agent(0)
        lab.start_agent(0)
    outage.join()
    (stream,) = recorder.finish_recording(6)
    counters = subtract_counters(lab.read_bundle(0), bundle, "up")
    print(f"received={len(stream.arrival_numbers)} counters={counters}")
    return compare_values(len(stream.send_times), sum_packet_counters(counters))


run_test(check_promise)
