#!/usr/bin/python3 -B
"""COUNT-1: every packet that the agent has read is in a counter after a clean restart of the agent.

The site sends 10 Mbit/s on a plan of 2 Mbit/s for 2.5 s. The agent then gets SIGTERM, and starts again when it has
exited. --control does not restart it.
"""

import time

from fixture.recorded_group import Lab, Recorder, subtract_counters, sum_packet_counters
from fixture.runner import IS_CONTROL, run_test


def check_promise():
    lab = Lab([["dsl", "dsl"]])
    lab.run_ctl("subscriber", "set", "site-0", "--up-mbps", 2)
    flow = lab.create_flow(0, "up", 1000, (1228,))
    uncounted_counts = []
    for _ in range(3):
        time.sleep(2)
        before = lab.read_bundle(0)
        recorder = Recorder([flow])
        time.sleep(2.5)
        recorder.stop_sending()
        time.sleep(0.1)
        if not IS_CONTROL:
            lab.stop_agent(0)
            lab.start_agent(0)
        [stream] = recorder.finish_recording(settle_s=5)
        counters = subtract_counters(lab.read_bundle(0), before, "up")
        print(f"sent={len(stream.send_times)} received={len(stream.arrival_numbers)} counters={counters}")
        uncounted_counts.append(len(stream.send_times) - sum_packet_counters(counters))
    return not any(uncounted_counts), f"expected 0 uncounted packets in each round; got {uncounted_counts}"


run_test(check_promise)
