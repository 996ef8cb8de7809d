#!/usr/bin/python3 -B
"""SUB-5: a rate plan holds within 5% over 8 s, also if the core sends 20% more.

A site with 3 Mbit/s of DSL and a geostationary channel has a plan of 10 Mbit/s. The core sends 12 Mbit/s of UDP for
36 s, and the last 8 s are measured. --control sends 9.9 Mbit/s.
"""

import time

from fixture.recorded_group import Lab, Recorder
from fixture.runner import IS_CONTROL, format_result, run_test


def check_rate():
    lab = Lab([["slow_dsl", "satellite"]], server_count=2, gateway_count=1)
    lab.run_ctl("subscriber", "set", "site-0", "--down-mbps", 10)
    recorder = Recorder([lab.create_flow(0, "down", 825 if IS_CONTROL else 1000)])
    time.sleep(36)
    end_time = time.time()
    (stream,) = recorder.finish_recording(0)
    rate_mbps = sum(end_time - 8 < arrival <= end_time for arrival in stream.arrival_times) * 1500 / 1e6
    return rate_mbps >= 9.5, format_result("at least 9.5 Mbit/s", f"{rate_mbps:.1f}")


run_test(check_rate)
