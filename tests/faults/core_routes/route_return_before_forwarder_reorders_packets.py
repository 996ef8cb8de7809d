#!/usr/bin/python3 -B
"""A flow keeps its order when the core turns to the standby once and returns to the holder.

The zones are 10 ms apart. The core lacks one holder's routes for 16 to 30 ms, at most once per second, and has equal
delays to all gateways. It needs three CPUs.
"""

from fixture.lab_run import LabRun, format_scenario
from fixture.runner import IS_CONTROL, run_test

GATEWAY_COUNT = 3
FAULT_START_S = 6
ROUTE_LOSS_DURATIONS_MS = range(16, 31, 2)
DURATION_S = FAULT_START_S + len(ROUTE_LOSS_DURATIONS_MS) + 1


def check_promise():
    faults = [dict(kind="gateway_route_loss", at_s=FAULT_START_S + index, duration_s=duration_ms / 1000,
                   gateway=index % GATEWAY_COUNT) for index, duration_ms in enumerate(ROUTE_LOSS_DURATIONS_MS)]
    scenario = format_scenario(DURATION_S, dict(count=3, gateways=GATEWAY_COUNT, shards=32), 200, dict(down_mbps=150),
                               [] if IS_CONTROL else faults, dict(count=3, round_trip_ms=10))
    with LabRun(scenario) as lab:
        report = lab.wait_for_report()
    print(*report["violation_examples"].get("sequence_order", []), sep="\n")
    reordered_count = report["violations"]["sequence_order"]
    return reordered_count == 0, f"expected 0 downstream packets out of their flow's order; got {reordered_count}"


run_test(check_promise)
