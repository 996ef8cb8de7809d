#!/usr/bin/python3 -B
"""The downstream counters of a bundle must not add up to more packets than the core has sent.

In each round, one gateway's links to the other hosts lose 50% of their packets for 2 s. Its core link works, and
nothing else fails. The script stops at the first excess. --control applies no fault.
"""


from fixture.recorded_group import Lab, record_trigger, sum_packet_counters
from fixture.runner import IS_CONTROL, run_test

SITE_COUNT = 12
ROUND_COUNT = 3 if IS_CONTROL else 12


def check_promise():
    lab = Lab([["dsl", "dsl"]] * SITE_COUNT, gateway_count=3)
    flows = [lab.create_flow(index, "down", 250, (500,)) for index in range(SITE_COUNT)]
    for round_index in range(ROUND_COUNT):
        lab.wait_for_standbys()
        fault = {"kind": "fabric_loss", "gateway": round_index % 3, "loss_percent": 50, "duration_s": 2}
        streams, _, counter_rows = record_trigger(lab, flows, lambda: IS_CONTROL or lab.apply_faults(fault), tail_s=4)
        excess_counts = [
            sum_packet_counters(counters) - len(stream.send_times) for stream, counters in zip(streams, counter_rows)
        ]
        for index, (stream, counters) in enumerate(zip(streams, counter_rows)):
            if excess_counts[index] > 0:
                print(
                    f"round {round_index} site-{index}: sent={len(stream.send_times)} "
                    f"missing={len(stream.list_missing_numbers())} counters={counters}"
                )
        if max(excess_counts) > 0:
            break
    excess_count = sum(count for count in excess_counts if count > 0)
    return (
        excess_count <= 0,
        f"expected 0 more packets counted than sent; got {excess_count} more in round "
        f"{round_index + 1} of at most {ROUND_COUNT}",
    )


run_test(check_promise)
