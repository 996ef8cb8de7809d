#!/usr/bin/python3 -B
"""SUB-5: a rate plan applies at once, also after the subscriber has had a lower one.

A site with 3 Mbit/s of DSL and a geostationary channel has a plan of 20 Mbit/s, and receives 15 Mbit/s. The operator
lowers the plan to 0.25 Mbit/s for 6 s, and restores it after the transfer has ended. A later transfer of 15 Mbit/s is
measured. --control lowers the plan only after the first transfer has ended.
"""

import time

from fixture.recorded_group import Lab, Recorder
from fixture.runner import IS_CONTROL, format_result, run_test
from fixture.system import SetupError, log_message


def check_rate():
    lab = Lab([["slow_dsl", "satellite"]], server_count=2, gateway_count=1)
    flow = lab.create_flow(0, "down", 1250)

    def set_plan(rate_mbps):
        lab.run_ctl("subscriber", "set", "site-0", "--down-mbps", rate_mbps)

    def measure_rate_mbps():
        recorder = Recorder([flow])
        time.sleep(12)
        end_time = time.time()
        (stream,) = recorder.finish_recording(0)
        rate_mbps = sum(end_time - 5 < arrival <= end_time for arrival in stream.arrival_times) * 1500 * 8 / 5e6
        log_message(f"rate_mbps={rate_mbps:.1f}")
        return rate_mbps

    set_plan(20)
    if (first_mbps := measure_rate_mbps()) < 12:
        raise SetupError(f"the site receives only {first_mbps} Mbit/s before the trigger")
    recorder = Recorder([flow])
    time.sleep(3)
    if not IS_CONTROL:
        set_plan(0.25)
    time.sleep(1)
    recorder.finish_recording(2)
    set_plan(0.25)
    time.sleep(3)
    set_plan(20)
    time.sleep(5)
    later_rates = [round(measure_rate_mbps(), 1) for _ in range(2)]
    return max(later_rates) > 12, format_result(f"{first_mbps:.1f} Mbit/s as before", f"{later_rates} Mbit/s")


run_test(check_rate)
