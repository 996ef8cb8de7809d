#!/usr/bin/python3 -B
"""A handover between zones keeps each flow's order if the ledger stalls for 0.8 s during its commit.

The zones are 30 ms apart, and the core has equal delays to all gateways. The gateways are drained in turn. The ledger's
members pause whenever a gateway logs the start of a handover. It needs three CPUs.
"""

import os
import signal
import threading
import time

from fixture.lab_run import LabRun, format_scenario
from fixture.runner import IS_CONTROL, run_test
from fixture.system import SetupError

GATEWAY_COUNT = 2
DRAIN_START_S, DRAIN_END_S, DURATION_S = 6, 40, 45
LEDGER_PAUSE_S = 0.8


def count_handovers(lab):
    return sum(path.read_text().count("handing over a shard") for path in lab.state_directory.glob("gateway-*.log"))


def drain_gateways(lab):
    lab.sleep_until(DRAIN_START_S)
    index = 0
    while lab.get_time() < DRAIN_END_S:
        for command in "drain", "undrain":
            lab.run_ctl(command, f"gateway-{index % GATEWAY_COUNT}")
        index += 1


def pause_ledger_in_handovers(lab):
    member_ids = [process_id for name, process_id in lab.list_daemons().items() if name.startswith("etcd")]
    while lab.get_time() < DRAIN_END_S:
        handover_count = count_handovers(lab)
        while count_handovers(lab) == handover_count and lab.get_time() < DRAIN_END_S:
            time.sleep(0.005)
        for signal_number, duration_s in (signal.SIGSTOP, LEDGER_PAUSE_S), (signal.SIGCONT, 0.3):
            for process_id in member_ids:
                os.kill(process_id, signal_number)
            time.sleep(duration_s)


def check_promise():
    scenario = format_scenario(DURATION_S, dict(count=4, gateways=GATEWAY_COUNT, shards=2), 300,
                               dict(down_mbps=100, burst_on_ms=20, burst_off_ms=200, zipf_exponent=0),
                               zones=dict(count=2, round_trip_ms=30))
    with LabRun(scenario) as lab:
        threading.Thread(target=drain_gateways, args=(lab,), daemon=True).start()
        lab.sleep_until(DRAIN_START_S)
        if not IS_CONTROL:
            pause_ledger_in_handovers(lab)
        report = lab.wait_for_report()
    counters = report["gateway_counters"]
    if not counters["handovers"]:
        raise SetupError("no shard was handed over")
    print(*report["violation_examples"].get("sequence_order", []), sep="\n")
    print(f"{counters['handovers']} handovers, {counters['takeovers']} takeovers")
    reordered_count = report["violations"]["sequence_order"]
    return reordered_count == 0, f"expected 0 downstream packets out of their flow's order; got {reordered_count}"


run_test(check_promise)
