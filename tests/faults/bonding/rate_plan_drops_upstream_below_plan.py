#!/usr/bin/python3 -B
"""A site that uploads at 78% of its rate plan must lose no packet as `rate_plan`.

Three cases: no fault on geostationary channels with 0.5% loss, a drain of the owner, and a crash of the owner.
--control runs the same cases without a rate plan.
"""

import time

from fixture.recorded_group import Lab, Recorder, subtract_counters
from fixture.runner import IS_CONTROL, run_test

PLAN_MBPS = 2
# 1.56 Mbit/s of evenly paced packets of 1,500 bytes.
PACKET_RATE = 130


def check_promise():
    lab = Lab([["lossy_satellite", "lossy_satellite"], ["satellite", "satellite"], ["dsl", "dsl"]])
    for site_index in range(0 if IS_CONTROL else 3):
        lab.run_ctl("subscriber", "set", f"site-{site_index}", "--up-mbps", PLAN_MBPS)
    time.sleep(3)

    def drain_owner(site_index):
        name = f"server-{lab.get_owner_index(site_index)}"
        lab.run_ctl("drain", name)
        lab.run_ctl("undrain", name)

    def crash_owner(site_index):
        lab.apply_faults({"kind": "server_crash", "servers": [lab.get_owner_index(site_index)], "duration_s": 3})

    cases = {"no fault": (0, lambda _: time.sleep(12)), "drain": (1, drain_owner), "owner crash": (2, crash_owner)}
    results = []
    for name, (site_index, apply_trigger) in cases.items():
        before = lab.read_bundle(site_index)
        recorder = Recorder([lab.create_flow(site_index, "up", PACKET_RATE)])
        time.sleep(5)
        apply_trigger(site_index)
        time.sleep(3)
        (stream,) = recorder.finish_recording()
        counters = subtract_counters(lab.read_bundle(site_index), before, "up")
        missing_count = len(stream.list_missing_numbers())
        print(
            f"{name}: sent={len(stream.send_times)} missing={missing_count} counters={counters} "
            f"max_send_lag_s={stream.max_send_lag_s:.3f}"
        )
        results.append((name, counters.get("rate_plan", 0), len(stream.send_times)))
    got = ", ".join(f"{count} of {sent_count} ({name})" for name, count, sent_count in results)
    return (
        not any(count for _, count, _ in results),
        f"expected 0 packets lost as rate_plan at 1.56 Mbit/s; got {got}",
    )


run_test(check_promise)
