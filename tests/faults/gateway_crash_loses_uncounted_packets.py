#!/usr/bin/python3 -B
"""Packets that are lost at a crashed host must be counted (the brief's third promise). --control crashes nothing."""


from fixture.recorded_group import Lab, record_trigger, sum_packet_counters
from fixture.runner import IS_CONTROL, Expected, run_test


def check_promise():
    lab = Lab([["dsl", "dsl"]])
    fault = {"kind": "gateway_crash", "gateway": lab.get_holder_index(0), "duration_s": 3}
    (stream,), _, (counters,) = record_trigger(
        lab, [lab.create_flow(0, "down", 1000)], lambda: IS_CONTROL or lab.apply_faults(fault), tail_s=5
    )
    print(
        f"sent={len(stream.send_times)} received={len(stream.arrival_numbers)} counters={counters} "
        f"outages={lab.read_bundle(0)['gateway_outages']}"
    )
    uncounted_count = len(stream.send_times) - sum_packet_counters(counters)
    return (uncounted_count <= 0, f"expected 0 downstream packets in no counter; got {uncounted_count}")


run_test(check_promise, Expected.FAILURE)
