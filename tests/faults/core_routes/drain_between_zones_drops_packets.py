#!/usr/bin/python3 -B
"""The drain of a gateway loses no packet between two points of presence that are 30 ms apart.

No link or channel loses a packet, and nothing fails. It needs three CPUs.
"""

from fixture.lab_run import LabRun, format_scenario
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError

DRAIN_START_S, DURATION_S = 7, 18


def check_promise():
    scenario = format_scenario(DURATION_S, dict(count=6, gateways=4, shards=32), 300, dict(down_mbps=200),
                               zones=dict(count=2, round_trip_ms=30))
    with LabRun(scenario) as lab:
        if not IS_CONTROL:
            lab.sleep_until(DRAIN_START_S)
            result = lab.run_ctl("drain", "gateway-0")
            print(f"the drain took {lab.get_time() - DRAIN_START_S:.1f} s: {result.stdout}{result.stderr}", end="")
        report = lab.wait_for_report()
    if not IS_CONTROL and not report["gateway_counters"]["handovers"]:
        raise SetupError("no shard was handed over")
    traffic = report["traffic"]["down"]
    lost_count = traffic["offered_packets"] - traffic["delivered_packets"]
    print(f"longest stall: {report['longest_stall_ms']:.0f} ms; "
          f"misrouted_packets: {report['gateway_counters']['misrouted_packets']}")
    return lost_count == 0, f"expected 0 lost downstream packets; got {lost_count} of {traffic['offered_packets']}"


run_test(check_promise)
