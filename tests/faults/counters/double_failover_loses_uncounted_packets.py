#!/usr/bin/python3 -B
"""Packets that reach a running gateway must be counted, also if its successor crashes soon after the takeover.

The holder cannot send to the servers and gateways for 1.6 s, and keeps its core link. Its standby crashes 1.2 to 2.2 s
after the start of that fault. Only packets that were sent before the crash are judged. --control leaves out the crash.
"""

import time

from fixture.recorded_group import Lab, record_trigger, sum_packet_counters
from fixture.runner import IS_CONTROL, run_test

PACKET_RATE = 1000


def check_promise():
    lab = Lab([["dsl", "dsl"]], gateway_count=3)
    flow = lab.create_flow(0, "down", PACKET_RATE)
    uncounted_counts = []
    for crash_time_s in (1.2, 1.7, 2.2):
        time.sleep(4)
        lab.wait_for_standbys()
        shard_id = lab.read_bundle(0)["shard_id"]
        standby_index = next(
            int(row["name"].split("-")[1])
            for row in lab.run_ctl("show", "gateways")["gateways"]
            if shard_id in row["standby_for"]
        )
        faults = [
            {
                "kind": "gateway_partition",
                "gateway": lab.get_holder_index(0),
                "peers": "all",
                "direction": "outbound",
                "duration_s": 1.6,
            },
            {"kind": "gateway_crash", "gateway": standby_index, "at_s": crash_time_s, "duration_s": 4},
        ]
        (stream,), trigger_time, (counters,) = record_trigger(
            lab, [flow], lambda: lab.apply_faults(*faults[: 2 - IS_CONTROL]), tail_s=5
        )
        missing_count = sum(
            stream.send_times[number] < trigger_time + crash_time_s - 0.1 for number in stream.list_missing_numbers()
        )
        uncounted_counts.append(max(0, missing_count - (sum_packet_counters(counters) - counters["delivered"])))
        print(f"crash_time_s={crash_time_s} missing_before_crash={missing_count} counters={counters}")
    return (
        not any(uncounted_counts),
        f"expected 0 uncounted packets before the crash in each round; got {uncounted_counts}",
    )


run_test(check_promise)
